use quorumline_state::ServiceName;

use super::*;

const HERE: IpAddr = IpAddr::V6(Ipv6Addr::LOCALHOST);

fn open_as(all: &Arc<Connections>, service: &str) -> Arc<Connection> {
    let connection = all.open(HERE);
    connection.identify(&Owner::Service(ServiceName::parse(service.as_bytes()).unwrap()));
    connection
}

fn closed<const N: usize>(connections: [&Arc<Connection>; N]) -> [bool; N] {
    connections.map(|connection| connection.closed.is_cancelled())
}

#[test]
fn the_owner_that_holds_the_most_memory_loses_its_largest_connection() {
    let all = Connections::new(10, 1000, 1);
    let [small, large, modest] = ["hog", "hog", "modest"].map(|service| open_as(&all, service));
    let charges = [small.charge(290), large.charge(300), modest.charge(200)];
    charges[2].raise_to(500);
    assert_eq!(closed([&small, &large, &modest]), [false, true, false]);
    drop(charges);
    assert_eq!(all.bytes.load(Relaxed), 0);
}

#[test]
fn a_service_that_reconnects_gets_no_fresh_turns_while_its_work_goes_on() {
    let all = Connections::new(10, 1000, 1);
    let first = open_as(&all, "hog");
    let working = first.account();
    first.close();
    drop(first);
    assert!(Arc::ptr_eq(&working, &open_as(&all, "hog").account()));
}

#[test]
fn a_lower_limit_takes_memory_back_at_once() {
    let all = Connections::new(10, 1000, 1);
    let [hog, modest] = ["hog", "modest"].map(|service| open_as(&all, service));
    let _charges = [hog.charge(600), modest.charge(300)];
    all.set_bytes_max(900);
    assert_eq!(closed([&hog, &modest]), [false, false]);
    all.set_bytes_max(899);
    assert_eq!(closed([&hog, &modest]), [true, false]);
}

#[test]
fn the_owner_with_the_most_connections_loses_its_oldest() {
    let all = Connections::new(4, 1000, 1);
    let [modest, first, second, third, newcomer] =
        ["modest", "hog", "hog", "hog", "newcomer"].map(|service| open_as(&all, service));
    assert_eq!(closed([&modest, &first, &second, &third, &newcomer]), [false, true, false, false, false]);
    [modest, first, second, third, newcomer].iter().for_each(|connection| connection.close());
    assert!(all.table.lock().owners.is_empty() && all.table.lock().count == 0);
}

#[test]
fn a_slow_handshake_outlasts_any_flood_from_another_network() {
    let all = Connections::new(32, 1000, 1);
    let slow = all.open(HERE);
    (0..1000).for_each(|host| drop(all.open(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, host).into())));
    assert_eq!(closed([&slow]), [false]);
}

#[test]
fn root_keeps_its_reserve_however_small_the_equal_share_is() {
    let (all, reserve) = (Connections::new(1000, 1600, 1), 1600 / RESERVE_DIVISOR);
    let root = open_as(&all, "root");
    let mut charges = vec![root.charge(reserve)];
    charges.extend((0..400).map(|index| open_as(&all, &format!("s{index}")).charge(10)));
    assert_eq!(closed([&root]), [false]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_account_with_many_tasks_uses_half_of_the_threads_at_most() {
    static RUNNING: AtomicUsize = AtomicUsize::new(0);
    let work = async || {
        for _ in 0..10 {
            assert!(RUNNING.fetch_add(1, Relaxed) < 2);
            std::thread::sleep(std::time::Duration::from_micros(200));
            RUNNING.fetch_sub(1, Relaxed);
            tokio::task::yield_now().await;
        }
    };
    let all = Connections::new(100, 1000, 4);
    let tasks = (0..20).map(|_| tokio::spawn(open_as(&all, "hog").run(work())));
    futures::future::try_join_all(tasks).await.unwrap();
}

#[test]
fn an_address_is_a_services_only_while_that_has_a_connection_from_it() {
    let all = Connections::new(10, 1000, 1);
    all.open(HERE).identify(&Owner::Anonymous);
    assert_eq!(all.service_at(HERE), None);
    let connection = open_as(&all, "edge");
    assert_eq!(
        (all.service_at(HERE), all.service_at([10, 0, 0, 1].into())),
        (ServiceName::parse(b"edge"), None)
    );
    connection.close();
    assert_eq!(all.service_at(HERE), None);
}

#[test]
fn the_largest_service_is_refused_near_the_limit_unless_one_of_its_connections_is_dead() {
    let all = Connections::new(64, 1000, 1);
    let crowd = [(); 60].map(|()| open_as(&all, "crowd"));
    assert!(!crowd[59].is_one_too_many());
    let [extra, modest] = ["crowd", "modest"].map(|service| open_as(&all, service));
    assert_eq!([extra.is_one_too_many(), modest.is_one_too_many()], [true, false]);
    (0..=DEAD_CONNECTION_INTERVALS).for_each(|_| all.count_interval());
    crowd[..59].iter().chain([&extra]).for_each(|connection| connection.handle_input());
    assert!(!extra.is_one_too_many());
    assert_eq!(closed([&crowd[0], &crowd[59], &modest]), [false, true, false]);
}
