//! How a [`Manifest`] is stored: as a protobuf message, so that it can grow without a migration.
//!
//! - A field that an older release may ignore, and lose when it next writes the manifest, only needs a new tag.
//! - Anything that an older release would misread, in this or in any other file, must be named in `required_features`.
//!
//! Never reuse a tag.

use bytes::Bytes;
use prost::Message;

use super::manifest::{Manifest, Runs, Segments};
use super::{Bounds, LogName, Stage, Staged};
use crate::blocks::{Extent, Fingerprints, Rest};
use crate::head::Head;
use crate::index::{Layout, Merge, Run};
use crate::retention::{Floors, Superseded};

/// The one field that is read before the others, whose meaning may depend on it.
#[derive(Message)]
struct Requirements {
    #[prost(string, repeated, tag = "1")]
    required_features: Vec<String>,
}

#[derive(Message)]
struct StoredManifest {
    #[prost(uint64, tag = "2")]
    slot: u64,
    #[prost(uint64, tag = "3")]
    position: u64,
    #[prost(bytes = "bytes", tag = "4")]
    checkpoint: Bytes,
    #[prost(message, optional, tag = "5")]
    bounds: Option<StoredBounds>,
    #[prost(message, repeated, tag = "6")]
    log: Vec<StoredSegment>,
    #[prost(message, repeated, tag = "7")]
    compacted: Vec<StoredSegment>,
    #[prost(message, repeated, tag = "8")]
    runs: Vec<StoredRun>,
    #[prost(string, tag = "9")]
    rows_name: String,
    #[prost(uint64, tag = "10")]
    rows_bytes: u64,
    #[prost(message, optional, tag = "11")]
    staged: Option<StoredStage>,
    #[prost(uint64, tag = "12")]
    undelimited_to: u64,
    #[prost(bool, tag = "13")]
    is_migrating: bool,
    /// Format 6 has none.
    #[prost(message, repeated, tag = "14")]
    floors: Vec<StoredFloor>,
    #[prost(message, repeated, tag = "15")]
    superseded: Vec<StoredSuperseded>,
    /// The name of the epoch at `position`.
    #[prost(fixed64, optional, tag = "16")]
    epoch: Option<u64>,
    /// A reader may ignore it.
    #[prost(message, optional, tag = "17")]
    copied_at: Option<StoredRevision>,
    /// The numbers of some files, and the fingerprint of each. A reader may ignore them.
    #[prost(uint64, repeated, tag = "20")]
    fingerprinted: Vec<u64>,
    #[prost(fixed32, repeated, tag = "21")]
    fingerprints: Vec<u32>,
}

#[derive(Message)]
struct StoredRevision {
    #[prost(uint64, tag = "1")]
    position: u64,
    #[prost(uint64, tag = "2")]
    revision: u64,
}

#[derive(Message)]
struct StoredFloor {
    #[prost(bytes = "bytes", tag = "1")]
    start: Bytes,
    #[prost(uint64, tag = "2")]
    position: u64,
}

#[derive(Message)]
struct StoredSuperseded {
    #[prost(uint64, tag = "1")]
    position: u64,
    #[prost(uint64, tag = "2")]
    bytes: u64,
}

#[derive(Message)]
struct StoredBounds {
    #[prost(uint64, tag = "1")]
    first: u64,
    #[prost(uint64, tag = "2")]
    compaction_point: u64,
    #[prost(uint64, tag = "3")]
    deletes_from: u64,
}

#[derive(Message)]
struct StoredSegment {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(uint64, tag = "2")]
    start: u64,
    #[prost(uint64, tag = "3")]
    positions: u64,
    #[prost(uint64, tag = "4")]
    entry_bytes: u64,
    #[prost(uint64, tag = "5")]
    delete_bytes: u64,
    #[prost(uint64, tag = "6")]
    seek_table_bytes: u64,
    #[prost(uint64, tag = "7")]
    rest_positions: u64,
    #[prost(uint64, tag = "8")]
    rest_bytes: u64,
}

/// One tree. An entry without a name stands for a run that has none.
#[derive(Message)]
struct StoredRun {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(uint64, tag = "2")]
    root_start: u64,
    #[prost(uint64, tag = "3")]
    root_end: u64,
    #[prost(uint64, optional, tag = "4")]
    filter_start: Option<u64>,
    #[prost(bytes = "bytes", optional, tag = "5")]
    end: Option<Bytes>,
    /// Whether this tree belongs to the previous tree's run. Otherwise it begins a run, which the next fields describe.
    #[prost(bool, tag = "6")]
    continues: bool,
    #[prost(bytes = "bytes", tag = "7")]
    start: Bytes,
    #[prost(uint32, tag = "8")]
    merge_inputs: u32,
    #[prost(uint64, tag = "9")]
    merge_input_bytes: u64,
}

#[derive(Message)]
struct StoredStage {
    #[prost(uint64, tag = "1")]
    base_slot: u64,
    #[prost(uint64, tag = "2")]
    start: u64,
    #[prost(uint64, tag = "3")]
    end: u64,
    #[prost(message, optional, tag = "4")]
    bounds: Option<StoredBounds>,
    #[prost(uint64, optional, tag = "5")]
    deletes_needed_from: Option<u64>,
    #[prost(message, repeated, tag = "6")]
    segments: Vec<StoredSegment>,
    #[prost(message, repeated, tag = "7")]
    runs: Vec<StoredRun>,
    #[prost(message, optional, tag = "8")]
    history: Option<StoredHistory>,
    #[prost(message, repeated, tag = "9")]
    floors: Vec<StoredFloor>,
    #[prost(message, repeated, tag = "10")]
    log: Vec<StoredSegment>,
    #[prost(bool, tag = "11")]
    lacks_index: bool,
}

#[derive(Message)]
struct StoredHistory {
    #[prost(uint64, tag = "1")]
    position: u64,
    #[prost(fixed64, tag = "2")]
    epoch: u64,
}

/// `None` means that the bytes are garbled.
pub fn required_features(bytes: &[u8]) -> Option<Vec<String>> {
    Some(Requirements::decode(bytes).ok()?.required_features)
}

/// Protobuf messages can be joined, so these bytes go before those of [`encode`].
pub fn encode_required(features: impl IntoIterator<Item = String>) -> Vec<u8> {
    Requirements { required_features: Vec::from_iter(features) }.encode_to_vec()
}

pub fn encode(manifest: &Manifest) -> Vec<u8> {
    let staged =
        manifest.staged.as_ref().map(|Staged { stage, history, segments, log, runs, lacks_index }| {
            StoredStage {
                base_slot: stage.base_slot,
                start: stage.positions.start,
                end: stage.positions.end,
                bounds: Some(store_bounds(stage.bounds)),
                floors: store_floors(&stage.floors),
                deletes_needed_from: stage.deletes_needed_from,
                segments: store_segments(segments),
                runs: store_runs(runs),
                log: store_segments(log),
                lacks_index: *lacks_index,
                history: history.map(|LogName { position, epoch }| StoredHistory { position, epoch }),
            }
        });
    let stored = StoredManifest {
        slot: manifest.head.slot,
        position: manifest.head.position,
        epoch: manifest.history.filter(|it| it.position == manifest.head.position).map(|it| it.epoch),
        checkpoint: manifest.head.checkpoint.clone(),
        bounds: Some(store_bounds(manifest.bounds)),
        log: store_segments(&manifest.log),
        compacted: store_segments(&manifest.compacted),
        runs: store_runs(&manifest.runs),
        rows_name: manifest.rows.0.clone(),
        rows_bytes: manifest.rows.1,
        staged,
        undelimited_to: manifest.undelimited_to,
        is_migrating: manifest.is_migrating,
        copied_at: manifest.copied_at.map(|(position, revision)| StoredRevision { position, revision }),
        fingerprinted: manifest.fingerprints.0.keys().copied().collect(),
        fingerprints: manifest.fingerprints.0.values().copied().collect(),
        floors: store_floors(&manifest.floors),
        superseded: manifest
            .superseded
            .0
            .iter()
            .map(|&(position, bytes)| StoredSuperseded { position, bytes })
            .collect(),
    };
    stored.encode_to_vec()
}

/// `None` means that the bytes are garbled.
pub fn decode(bytes: &[u8]) -> Option<Manifest> {
    let stored = StoredManifest::decode(bytes).ok()?;
    let mut staged = None;
    if let Some(stored) = stored.staged {
        let StoredStage { base_slot, start, end, deletes_needed_from, .. } = stored;
        let bounds = load_bounds(stored.bounds?);
        let floors = load_floors(stored.floors, bounds)?;
        let stage = Stage { base_slot, positions: start..end, bounds, floors, deletes_needed_from };
        staged = Some(Staged {
            stage,
            history: stored.history.map(|StoredHistory { position, epoch }| LogName { position, epoch }),
            segments: load_segments(stored.segments)?,
            log: load_segments(stored.log)?,
            runs: load_runs(stored.runs)?,
            lacks_index: stored.lacks_index,
        });
    }
    let bounds = load_bounds(stored.bounds?);
    let superseded = match stored.floors.is_empty() {
        true => Superseded::unknown_to(stored.position),
        false => Superseded(
            stored.superseded.iter().map(|it| (it.position.min(stored.position), it.bytes)).collect(),
        ),
    };
    Some(Manifest {
        cluster_version: quorumline_version::ClusterVersion::FIRST,
        head: Head { slot: stored.slot, position: stored.position, checkpoint: stored.checkpoint },
        bounds,
        floors: load_floors(stored.floors, bounds)?,
        superseded,
        log: load_segments(stored.log)?,
        compacted: load_segments(stored.compacted)?,
        runs: load_runs(stored.runs)?,
        rows: (stored.rows_name, stored.rows_bytes),
        staged,
        history: stored.epoch.map(|epoch| LogName { position: stored.position, epoch }),
        undelimited_to: stored.undelimited_to,
        claimed_undelimited_to: None,
        is_migrating: stored.is_migrating,
        fingerprints: Fingerprints(stored.fingerprinted.into_iter().zip(stored.fingerprints).collect()),
        copied_at: stored.copied_at.map(|it| (it.position, it.revision)),
    })
}

pub fn encode_runs(runs: &Runs) -> Vec<u8> {
    StoredManifest { runs: store_runs(runs), ..StoredManifest::default() }.encode_to_vec()
}

pub fn decode_runs(bytes: &[u8]) -> Option<Runs> {
    load_runs(StoredManifest::decode(bytes).ok()?.runs)
}

fn store_bounds(Bounds { first, compaction_point, deletes_from }: Bounds) -> StoredBounds {
    StoredBounds { first, compaction_point, deletes_from }
}

fn load_bounds(StoredBounds { first, compaction_point, deletes_from }: StoredBounds) -> Bounds {
    Bounds { first, compaction_point, deletes_from }
}

fn store_floors(floors: &Floors) -> Vec<StoredFloor> {
    [(Bytes::new(), floors.first)]
        .into_iter()
        .chain(floors.steps.iter().cloned())
        .map(|(start, position)| StoredFloor { start, position })
        .collect()
}

fn load_floors(floors: Vec<StoredFloor>, bounds: Bounds) -> Option<Floors> {
    let mut steps = floors.into_iter().map(|floor| (floor.start, floor.position));
    let first = steps.next().map_or(bounds.compaction_point, |(_, floor)| floor);
    Some(Floors { first, steps: steps.collect() })
        .filter(|floors| floors.are_valid_up_to(bounds.compaction_point))
}

fn store_segments(segments: &Segments) -> Vec<StoredSegment> {
    let store = |(name, extent, rest): &(String, Extent, Rest)| StoredSegment {
        name: name.clone(),
        start: extent.positions.start,
        positions: extent.positions.end.saturating_sub(extent.positions.start),
        entry_bytes: extent.entry_bytes,
        delete_bytes: extent.delete_bytes,
        seek_table_bytes: extent.seek_table_bytes,
        rest_positions: rest.end.saturating_sub(extent.positions.start),
        rest_bytes: rest.bytes,
    };
    segments.iter().map(store).collect()
}

fn load_segments(segments: Vec<StoredSegment>) -> Option<Segments> {
    let load = |stored: StoredSegment| {
        let StoredSegment { name, start, entry_bytes, delete_bytes, seek_table_bytes, .. } = stored;
        let positions = start..start.checked_add(stored.positions)?;
        let rest = Rest { end: start.checked_add(stored.rest_positions)?, bytes: stored.rest_bytes };
        Some((name, Extent { positions, entry_bytes, delete_bytes, seek_table_bytes }, rest))
    };
    segments.into_iter().map(load).collect()
}

fn store_runs(runs: &Runs) -> Vec<StoredRun> {
    let store_tree = |(name, Layout { root, filter_start, end }): &(String, Layout)| StoredRun {
        name: name.clone(),
        root_start: root.start,
        root_end: root.end,
        filter_start: *filter_start,
        end: end.clone(),
        continues: true,
        ..StoredRun::default()
    };
    let mut stored = Vec::new();
    for run in runs {
        let mut trees = run.trees.iter().map(store_tree);
        stored.push(StoredRun {
            continues: false,
            start: run.start.clone(),
            merge_inputs: run.merge.map_or(0, |merge| merge.inputs as u32),
            merge_input_bytes: run.merge.map_or(0, |merge| merge.input_bytes),
            ..trees.next().unwrap_or_default()
        });
        stored.extend(trees);
    }
    stored
}

fn load_runs(trees: Vec<StoredRun>) -> Option<Runs> {
    // How many more inputs the latest merge has.
    let (mut runs, mut owed) = (Runs::new(), 0usize);
    for stored in trees {
        if !stored.continues {
            let (inputs, input_bytes) = (stored.merge_inputs as usize, stored.merge_input_bytes);
            owed = if owed == 0 { inputs } else { (inputs == 0).then_some(owed - 1)? };
            let merge = (inputs > 0).then_some(Merge { inputs, input_bytes });
            runs.push(Run { start: stored.start, trees: Vec::new(), merge });
        }
        if !stored.name.is_empty() {
            let StoredRun { name, root_start, root_end, filter_start, end, .. } = stored;
            runs.last_mut()?.trees.push((name, Layout { root: root_start..root_end, filter_start, end }));
        }
    }
    (owed == 0).then_some(runs)
}
