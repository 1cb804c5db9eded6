//! Deletes beside other programs' files.

use quorumline_storage::budget::Purpose;

use super::*;

#[test]
#[should_panic(expected = "known issue: a delete that fits waits")]
fn crowded_disks_with_room_for_two_deletes_take_one() {
    let (mut world, key) = (World::scripted(plan(&[1; 3])), Bytes::from(vec![b'k'; 4000]));
    let batch = |write| Batch { writes: vec![write], ..Batch::default() };
    assert!(world.commits(1, batch(Write::put(Some(key.clone()), "value".into())), PATIENCE));
    world.run_for(10 * SECOND);
    let delete = batch(Write::delete(key));
    let request = world.request_for(delete.clone());
    let price = quorumline_storage::store::cost_of(&request.service, &request.operation);
    for host in world.hosts.values() {
        let budget = host.process.as_ref().unwrap().store.budget();
        while budget.balance().free_space.spare(Purpose::Free) > 2 * price + 1024 {
            host.set_foreign_bytes(host.volume().unwrap().foreign_bytes() + 512);
        }
        assert!(budget.balance().free_space.spare(Purpose::Free) >= 2 * price);
    }
    world.run_for(10 * SECOND);
    let goes_on = world.commits(1, delete.clone(), 2 * PATIENCE);
    world.hosts.values().for_each(|host| host.set_foreign_bytes(0));
    assert!(world.commits(1, delete, PATIENCE));
    assert!(goes_on, "known issue: a delete that fits waits");
}
