# A cluster version, so that an upgrade is no outage

**Problem.** Every change of a format needed all replicas stopped. The peers offered one ALPN name, so two releases could not
connect. Commands were always encoded in the newest version, so the first upgraded replica's append would have stopped the other
six. About ten format numbers rose separately. `EraId` and the checksum hashed the codec's version byte, so a new codec would have made
honest replicas look forked. The code worked around that by writing two codec versions side by side.

**The idea** is etcd's. One number in the log says what everyone writes. A new binary writes the old formats until an operator
raises it, so a rollback is only a restart. The numbers of all formats, and the constants that decide outcomes, are one row of a table.

## How members say what they support

| option | verdict |
|---|---|
| In the handshake or the heartbeat; the replica that takes the raise checks them | A raise can wait in a cut-off replica's lane for 15 minutes. The operator sees a timeout, rolls the others back, and the late raise then stops all of them. |
| In the member list, raised like a change of members | The same hazard, and each upgrade of one binary would end an era. |
| As commands, with the raise judged against them when it is applied | Chosen. A late raise does nothing. `status` can show the release of a member that is down, and heartbeats do not grow. |

A window remains between a rollback and its advertisement. So the replica that takes a raise also requires that every member is heard,
and that its latest connection to each has negotiated the new version. If an operator rolls back while a raise is under way all the
same, that replica exits at the raise, and the new binary goes on from its folder. The simulator's careless operator did this
44 times in 150 seeds.

A first design made a raise void if *any* recorded member was too old. A backup of seven members, restored to three, would then have
been blocked for good by the four that no longer exist. Now both commands carry the sender's list of members, and an advertisement
drops whoever is not on it. A member that is dropped by an outdated list notices, and advertises again.

Raising by itself once everyone supports it, as etcd does, would end the chance of a rollback at the moment of the last restart.

## How messages gain fields

Statuses are sent hundreds of times a second on every link. These are 793 real ones, sampled from 30 s of `weather` in the scenario player.
The protobuf sizes are computed from the same values, with one-byte tags, zeros left out and random numbers at fixed width.

| encoding | mean bytes | |
|---|---|---|
| postcard, with fields that exist from a version on | 216 | chosen |
| protobuf, with every nested struct flattened by hand | 298 | 38% more |
| protobuf, with the structs as they are | 352 | 63% more |

Protobuf's gain is that an old reader skips new fields. Here no old reader ever meets one, since none is written before the raise,
and skipping is [the very fault](bugs/unknown-commands-were-skipped.md) that had to go. Appending fields after the end of a
postcard message, as the checkpoint did, costs no bytes either. But it reaches only the top level, and needs decoders that ignore spare bytes.

Serde cannot pass the version to a field, so `Since` reads it from a thread-local that is set for one call. A wrapper around the whole
serializer would avoid that, with a forwarding method for each of serde's types. On a busy machine the median status took 372 ns to encode without the
version and 325 with it, which is noise, and 401 against 413 ns to decode.

## What follows the version, and when

- Commands are encoded at the version that the local store has applied. That can lag, so an old-format command may be decided after
  the raise. Each command is therefore judged by the rules of its own version, and not by the cluster's at its slot.
- Messages, WAL records and files follow the version that the store has *synced*. An old binary then always meets the store's clear refusal.
- Plain `encode` writes the oldest supported version, which is always safe. It panics on a `Since` field, so a test finds a call that needs `encode_at`.
- ALPN names carry the cluster version itself. A peer that is too old completes TLS and is then hung up on with a code. Refusing it in ALPN
  would be simpler, but that alert is not authenticated, so the old binary could not exit on it. It counts only connections that it dialled,
  because an upgraded staging copy has the same certificates, and it exits only once half of the members have refused it.
- A follower that is too old keeps answering stale reads. Exiting would turn one forgotten site into an outage there.
- `config.toml` keeps its own number, since people write it.

**Cost to an append.** The version is read inside a look at the state machine that the append already took. Applying compares each
key with the two control prefixes once more, and decoding a gRPC append computes its length once.

**Not done.** A raise does not wait for followers, since no replica knows them all.
