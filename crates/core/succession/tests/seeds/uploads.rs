//! A client that replaces one large object again and again, with the requests that a node makes of an upload.

use bytes::Bytes;
use quorumline_state::*;

use crate::world::State;

pub const OBJECT: &str = "object";
const CHUNKS: usize = 3;

fn chunks_prefix(upload: u64) -> String {
    format!("{OBJECT}/.object/{upload:020}/")
}

fn chunk_count(state: &State, upload: u64) -> usize {
    state.ledger.keys.keys().filter(|key| key.starts_with(chunks_prefix(upload).as_bytes())).count()
}

/// It goes on from what the cluster has, as the retry of an upload does.
pub fn next_step(state: &State) -> Operation {
    let marker = Bytes::from(ObjectPart::marker_of(OBJECT.as_bytes()));
    let put = |key: &Bytes, value: String| Write::put(Some(key.clone()), value.into());
    let transact = |compares, then| {
        let txn = Txn { compares, ..Txn::of(then) };
        Operation::Txn { allowance: txn.first_allowance(), txn, holding: None, keeps_history: false }
    };
    let Some(Entry { position, value: Some(stage), .. }) = state.ledger.keys.get(&marker) else {
        let tag = state.machine.position();
        return transact(Vec::new(), vec![Op::put(put(&marker, format!("{tag:016x} open")))]);
    };
    let compare =
        |key: &Bytes, relation, operand| Compare { keys: Keys::One(key.clone()), relation, operand };
    let at = |position: u64| Operand::Number(Field::Position, position as i64);
    let (tag, count) = (str::from_utf8(&stage[..16]).unwrap(), chunk_count(state, *position));
    if stage.ends_with(b"open") && count < CHUNKS {
        let writes = vec![put(&format!("{}{count:06}", chunks_prefix(*position)).into(), "x".into())];
        let conditions = vec![Condition { key: marker, position: *position }];
        return Operation::Append(Batch { writes, conditions, holding: None });
    }
    if stage.ends_with(b"open") {
        let seal = put(&marker, format!("{tag} {CHUNKS} {position}"));
        return transact(vec![compare(&marker, Relation::Equal, at(*position))], vec![Op::put(seal)]);
    }
    // The hash of its content stands for its number here.
    let upload: u64 = str::from_utf8(stage).unwrap().rsplit(' ').next().unwrap().parse().unwrap();
    let first_chunk = format!("{}{:06}", chunks_prefix(upload), 0).into();
    let earlier = KeyRange { start: chunks_prefix(0).into(), end: Some(chunks_prefix(upload).into()) };
    let delete = |keys| Op::Delete { keys, limit: None };
    let manifest = put(&OBJECT.into(), format!(r#"{{"object_upload":{upload},"size":{CHUNKS},"id":""}}"#));
    transact(
        vec![
            compare(&marker, Relation::Equal, Operand::Value(stage.clone())),
            compare(&first_chunk, Relation::Greater, at(0)),
        ],
        vec![Op::put(manifest), delete(Keys::Range(earlier)), delete(Keys::One(marker))],
    )
}

pub fn the_object_is_whole(state: &State) {
    if let Some(upload) = state.value(OBJECT.as_bytes()).and_then(|it| published_upload(&it)) {
        assert_eq!(chunk_count(state, upload), CHUNKS, "the object is broken");
    }
}
