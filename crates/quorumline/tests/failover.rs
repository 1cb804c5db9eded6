//! One client session while each replica in turn is paused and killed.

mod harness;

use harness::Cluster;
use quorumline_client::{Append, Client, Consistency, Event, Start};
use tokio::sync::watch;

const APPENDS_PER_FAULT: u64 = 300;

/// Keeps a window of ordered appends open until told to stop. Each value is the position that it must get.
async fn write_in_order(client: Client, stop: watch::Receiver<bool>) {
    let mut stream = client.ordered();
    let mut open = std::collections::VecDeque::new();
    for position in (1..).take_while(|_| !*stop.borrow()) {
        open.push_back((position, stream.send(Append::new().put("k", format!("{position}"))).await.unwrap()));
        if open.len() > 50
            && let Some((position, answer)) = open.pop_front()
        {
            assert_eq!(answer.await, Ok(position));
        }
    }
}

async fn follow(client: Client, delivered: watch::Sender<u64>) {
    let mut subscription = client.subscribe(Start::Position(1), "");
    loop {
        let Ok(Event::Entries(entries)) = subscription.next().await else { panic!("the subscription broke") };
        for entry in entries {
            let expected = *delivered.borrow() + 1;
            assert_eq!((entry.position, entry.value), (expected, expected.to_string().into()));
            delivered.send_replace(expected);
        }
    }
}

async fn read_stale(client: Client) {
    let mut last = 0;
    loop {
        let position = client.get("k", Consistency::Stale).await.unwrap().position;
        assert!(position >= last, "the session went back from {last} to {position}");
        last = position;
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn streams_subscriptions_and_sessions_outlive_every_replica() {
    let mut cluster = Cluster::start(3).await;
    let (stop, stopped) = watch::channel(false);
    let (delivered, progress) = watch::channel(0);
    let advance = async || {
        let goal = *progress.borrow() + APPENDS_PER_FAULT;
        harness::eventually("the subscriber gets more", async || (*progress.borrow() >= goal).then_some(()))
            .await;
    };
    // Separate clients, so that each must notice trouble by itself.
    let mut users = tokio::task::JoinSet::new();
    users.spawn(follow(cluster.client(), delivered));
    users.spawn(read_stale(cluster.client()));
    let writer = tokio::spawn(write_in_order(cluster.client(), stopped));

    let faults = async {
        for replica in 0..cluster.size() {
            advance().await;
            cluster.pause(replica);
            advance().await;
            cluster.resume(replica);
            advance().await;
            cluster.kill(&[replica]);
            advance().await;
            cluster.spawn(replica);
            cluster.until_ready(replica).await;
        }
        stop.send_replace(true);
        std::future::pending().await
    };
    tokio::select! {
        () = faults => {}
        written = writer => written.unwrap(),
        ended = users.join_next() => panic!("a reader ended: {ended:?}"),
    }
}

#[tokio::test]
async fn a_listing_of_many_pages_is_of_one_position() {
    let cluster = Cluster::start(3).await;
    let client = cluster.client();
    let generation = |number: u8| {
        (0..900).fold(Append::new(), |batch, key| batch.put(format!("k/{key:03}"), vec![number; 4_000]))
    };
    client.append(generation(0)).await.unwrap();
    for number in 1..5 {
        let (written, listed) =
            tokio::join!(client.append(generation(number)), client.list("k/", Consistency::Stale));
        let (_, listed) = (written.unwrap(), listed.unwrap());
        assert!(
            listed.entries.iter().map(|entry| entry.position).eq(listed.position - 899..=listed.position)
        );
    }
}
