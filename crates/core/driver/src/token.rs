//! How a call's reply finds its caller in a process with threads.

use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;
use quorumline_replica::Reply;

/// Goes into the replica with a call, and comes back once.
pub enum Token {
    /// It is called on any thread, and must not block.
    Callback(Box<dyn FnOnce(Reply) + Send>),
    /// The reply goes into this queue, under this number. That allocates nothing, and runs none of the caller's code.
    Numbered(Arc<Replies>, u64),
}

/// The replies that one caller has yet to take.
#[derive(Default)]
pub struct Replies(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    replies: Vec<(u64, Reply)>,
    waker: Option<Waker>,
}

impl Token {
    pub fn callback(reply: impl FnOnce(Reply) + Send + 'static) -> Self {
        Self::Callback(Box::new(reply))
    }

    pub fn answer(self, reply: Reply) {
        Self::answer_all([(self, reply)]);
    }

    /// A run of replies to one queue takes one lock and one wake-up.
    pub fn answer_all(answers: impl IntoIterator<Item = (Self, Reply)>) {
        let mut answers = answers.into_iter().peekable();
        while let Some((token, reply)) = answers.next() {
            let (replies, number) = match token {
                Self::Numbered(replies, number) => (replies, number),
                Self::Callback(callback) => {
                    callback(reply);
                    continue;
                }
            };
            let is_same = |(next, _): &(Self, Reply)| matches!(next, Self::Numbered(it, _) if Arc::ptr_eq(it, &replies));
            let mut queue = replies.0.lock();
            queue.replies.push((number, reply));
            while let Some((Self::Numbered(_, number), reply)) = answers.next_if(is_same) {
                queue.replies.push((number, reply));
            }
            let waker = queue.waker.take();
            drop(queue);
            waker.into_iter().for_each(Waker::wake);
        }
    }
}

impl Replies {
    /// Swaps the replies with the empty `taken`, and has `waker` woken for the next.
    pub fn take(&self, taken: &mut Vec<(u64, Reply)>, waker: &Waker) {
        let queue = &mut *self.0.lock();
        std::mem::swap(&mut queue.replies, taken);
        if !queue.waker.as_ref().is_some_and(|it| it.will_wake(waker)) {
            queue.waker = Some(waker.clone());
        }
    }

    /// The caller has gone. Its calls may outlast it by a whole outage, and must not keep its task alive.
    pub fn close(&self) {
        *self.0.lock() = Queue::default();
    }
}
