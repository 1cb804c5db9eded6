use super::*;
use crate::Meta;

/// Streams, and the rows that they have saved.
#[derive(Default)]
struct Rig {
    streams: Streams,
    saved: BTreeMap<Row, Bytes>,
    dirty: Dirty,
    position: u64,
}

impl Rig {
    fn retain(&mut self, prefix: &str, bytes: u64, age_ms: Option<u64>) {
        let (retention, now) = (Retention { bytes, age_ms }, (self.position, 0));
        self.streams.set(prefix.as_bytes(), ServiceName::root(), retention, now, None, &mut self.dirty);
    }

    /// One request, whose entries count for 1,000 bytes each.
    fn write(&mut self, keys: &[&'static str], time_ms: u64) {
        self.write_sized(keys, 1000, time_ms);
    }

    fn write_sized(&mut self, keys: &[&'static str], bytes: usize, time_ms: u64) {
        let meta = Some(Meta { revision: self.position + 1, time_ms, ..Meta::default() });
        for key in keys {
            self.position += 1;
            let (key, value) = (Some(Bytes::from(*key)), Some(vec![0; bytes - 64 - key.len()].into()));
            let entry = Entry { position: self.position, key, value, meta: meta.clone(), ..Entry::default() };
            self.streams.note(&entry, &mut self.dirty);
        }
    }

    /// As it is after a checkpoint and a restart.
    fn stream(&mut self, key: &str) -> Option<Stream> {
        let parts = |row: &Row| match row {
            Row::Stream(prefix) => (prefix.clone(), None),
            Row::StreamPage(prefix, first) => (prefix.clone(), Some(*first)),
            _ => unreachable!(),
        };
        for row in Vec::from_iter(self.dirty.take().iter().cloned()) {
            let (prefix, page) = parts(&row);
            match self.streams.row(&prefix, page) {
                Some(value) => self.saved.insert(row, value),
                None => self.saved.remove(&row),
            };
        }
        let mut loaded = Streams::default();
        for ((prefix, page), value) in self.saved.iter().rev().map(|(row, value)| (parts(row), value)) {
            loaded.load(prefix, page, value).unwrap();
        }
        assert_eq!(loaded.by_prefix, self.streams.by_prefix);
        assert_eq!(loaded.rows().count(), self.saved.len());
        let stream = loaded.covering(key.as_bytes()).map(|(_, stream)| stream.clone());
        assert_eq!(loaded.floors().of(key.as_bytes()), stream.as_ref().map(Stream::floor));
        stream
    }
}

#[test]
fn a_stream_keeps_its_bytes_in_whole_requests_whatever_others_write() {
    let mut rig = Rig::default();
    rig.retain("a/", 100_000, None);
    rig.retain("b/", 100_000, None);
    rig.write(&["b/1"], 1);
    for time_ms in 0..1000 {
        rig.write(&["a/1", "a/2", "a/3", "c"], time_ms);
        let stream = rig.stream("a/1").unwrap();
        assert!((100_000.min(3000 * time_ms)..=106_000).contains(&stream.bytes()));
        let wanted = (stream.floor() + 1..=rig.position).filter(|position| position % 4 != 1);
        assert!(stream.positions(0).eq(wanted) && stream.entries() % 3 == 0);
        assert!(stream.positions(rig.position - 2).eq([rig.position - 2, rig.position - 1]));
    }
    assert!(rig.stream("b/").unwrap().positions(0).eq([1]));
    assert_eq!([rig.stream("a"), rig.stream("a0"), rig.stream("c")], [None, None, None]);

    rig.retain("a/", 10_000, None);
    assert_eq!(rig.stream("a/").unwrap().bytes(), 12_000);
    rig.streams.remove(b"a/", &mut rig.dirty);
    assert_eq!(rig.stream("a/"), None);
}

#[test]
fn a_quiet_stream_is_trimmed_by_age_and_finds_a_position_for_any_time_since() {
    let mut rig = Rig::default();
    rig.retain("a/", 1 << 30, Some(3200));
    for time_ms in (10..=3000).step_by(10) {
        rig.write(&["a/1", "c"], time_ms);
    }
    rig.streams.expire(4200, &mut rig.dirty);
    let stream = rig.stream("a/").unwrap();
    assert_eq!((stream.floor(), stream.floor_time_ms()), (199, 1000));
    let found = [999, 1000, 1009, 1010, 2555, 9999].map(|time_ms| stream.position_at(time_ms));
    assert_eq!(found, [None, Some(199), Some(199), Some(201), Some(509), Some(599)]);
    rig.streams.expire(6200, &mut rig.dirty);
    assert_eq!(rig.stream("a/").map(|stream| (stream.floor(), stream.entries())), Some((599, 0)));
}

/// How many of 124 entries of 1 MB a stream keeps when its limit falls from 5 GB to 1 MB.
fn kept_after_shrinking(is_at_version_3: bool) -> u64 {
    let mut rig = Rig::default();
    rig.retain("a/", 5_000_000_000, None);
    if is_at_version_3 {
        rig.streams.bound_floor_revisions(0, &mut rig.dirty);
    }
    (0..124).for_each(|time_ms| rig.write_sized(&["a/1"], 1_000_000, time_ms));
    rig.retain("a/", 1_000_000, None);
    rig.stream("a/").unwrap().entries()
}

#[test]
fn a_lowered_limit_frees_all_but_a_few_megabytes_from_version_3_on() {
    assert_eq!([false, true].map(kept_after_shrinking), [124, 4]);
}

#[test]
fn a_lowered_age_drops_the_older_entries_within_the_new_age() {
    let mut rig = Rig::default();
    rig.retain("a/", 1 << 30, None);
    rig.streams.bound_floor_revisions(0, &mut rig.dirty);
    (1..=100).for_each(|second| rig.write(&["a/1"], 1000 * second));
    rig.retain("a/", 1 << 30, Some(10_000));
    let [at_once, an_age_later] = [100_000, 110_000].map(|now_ms| {
        rig.streams.expire(now_ms, &mut rig.dirty);
        rig.stream("a/").unwrap().entries()
    });
    assert!((12..=256).contains(&at_once) && an_age_later == 0, "{at_once}, {an_age_later}");
}

#[test]
fn a_prefix_overlaps_the_streams_above_and_below_it() {
    let mut rig = Rig::default();
    rig.retain("a/b/", 1000, None);
    let overlaps = |prefix: &str| rig.streams.overlapping(prefix.as_bytes()).is_some();
    assert!(["", "a", "a/b/", "a/b/c"].into_iter().all(overlaps));
    assert!(!["a/a", "a/b0", "b"].into_iter().any(overlaps));
}
