//! How inputs reach the driver.
//!
//! Callers queue their calls and wake the driver's task, so that calls made together leave in one message. A link that has
//! read a response runs the driver itself, which saves a queue and a wake-up for each heartbeat.

use std::sync::{Arc, Weak};
use std::task::{Context, Waker};

use parking_lot::Mutex;

use super::input::Input;

/// Hints are dropped beyond this. Every other input is bounded by its sender: calls by `OPEN_BYTES_MAX`.
const HINTED_INPUTS_MAX: usize = 1024;

/// A burst of inputs leaves room for no more than this.
pub const INPUTS_KEPT: usize = 256;

pub trait Handler: Send {
    /// Handles the inputs that `gather` puts in an empty vector, then takes the `new` ones, and does what is due.
    fn turn(&mut self, gather: &mut dyn FnMut(&mut Vec<Input>), new: &mut Vec<Input>);
}

#[derive(Clone)]
pub struct Inbox {
    queue: Arc<Mutex<Queue>>,
    driver: Weak<Mutex<dyn Handler>>,
}

#[derive(Default)]
struct Queue {
    inputs: Vec<Input>,
    task: Option<Waker>,
    is_closed: bool,
}

/// Closes the inbox when the driver's task ends, which fails the calls that wait in it.
pub struct Receiver(Inbox);

impl Inbox {
    pub fn new(driver: Arc<Mutex<dyn Handler>>) -> (Self, Receiver) {
        let inbox = Self { queue: Arc::default(), driver: Arc::downgrade(&driver) };
        (inbox.clone(), Receiver(inbox))
    }

    /// Returns whether the driver still runs.
    pub fn send(&self, input: Input) -> bool {
        let mut queue = self.queue.lock();
        if queue.is_closed {
            return false;
        }
        queue.inputs.push(input);
        let task = queue.task.take();
        drop(queue);
        task.into_iter().for_each(Waker::wake);
        true
    }

    /// Sends an input that may be lost.
    pub fn hint(&self, input: Input) {
        if self.queue.lock().inputs.len() < HINTED_INPUTS_MAX {
            self.send(input);
        }
    }

    /// Runs the driver on this input, after those that wait. Call it from a task of the driver's runtime.
    pub fn deliver(&self, input: Input) {
        self.deliver_all(&mut vec![input]);
    }

    pub fn deliver_all(&self, new: &mut Vec<Input>) {
        if let Some(driver) = self.driver.upgrade() {
            driver.lock().turn(&mut |inputs| inputs.append(&mut self.queue.lock().inputs), new);
        }
        new.clear();
        new.shrink_to(INPUTS_KEPT);
    }
}

impl Receiver {
    /// Moves the waiting inputs into an empty vector, and has the next one wake this task.
    pub fn take(&self, context: &Context<'_>, inputs: &mut Vec<Input>) {
        let mut queue = self.0.queue.lock();
        std::mem::swap(&mut queue.inputs, inputs);
        queue.task.get_or_insert_with(|| context.waker().clone());
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        let closed = Queue { is_closed: true, ..Queue::default() };
        let _dropped_unlocked = std::mem::replace(&mut *self.0.queue.lock(), closed);
    }
}
