use super::*;

fn names(numbers: std::ops::Range<usize>) -> Vec<Bytes> {
    numbers.map(|number| bytes(&format!("{number:04}"))).collect()
}

#[test]
fn known_followers_outlast_a_restore_and_give_way_only_after_a_week() {
    let (mut log, max) = (Log::default(), KnownFollowers::MAX);
    let mut tell = |ms, heard, forgotten| {
        log.run(&Command::Time { ms });
        log.run(&Command::Followers(FollowersCommand { heard: names(heard), forgotten: names(forgotten) }));
        Vec::from_iter(log.restored(1 << 40).machine.summary().followers.iter().map(|(name, _)| name.clone()))
    };
    assert_eq!(tell(1, 0..max + 1, 0..0), names(0..max));
    assert_eq!(tell(KnownFollowers::KEPT_MS, max - 1..max + 9, 0..1), names(1..max + 1));
    assert_eq!(tell(KnownFollowers::KEPT_MS + 2, max + 1..max + 2, 0..0), names(max - 1..max + 2));
}
