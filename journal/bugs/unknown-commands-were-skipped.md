# An unknown command was skipped

**Problem.** `Machine::apply` returned "no effect" for every command that did not decode, unless it claimed exactly the next
version. A command with an unknown operation, an unknown kind or a version two ahead was skipped, and the next append took
position 1, where a replica that understood the command would have given it 2. The checksum covered commands and not results, so
nothing would have shown the fork. The skip was deliberate: stopping looked like a way for one bad command to stop every replica.

**Fix.** Any command that does not decode stops the replica before that slot is saved, with an error that names the kind,
operation or version. A later start with the right release goes on from there.

**Why that is no way to stop a cluster.** No caller supplies a command's bytes. Clients and followers send protobuf or JSON, which a
replica validates and encodes itself. `whatever_a_caller_sends_is_refused_or_becomes_a_command_that_applies` tries random requests
against that. A member can forge bytes, but a member can already forge any entry.

**What 0.1.0 skipped.** After an upgrade each replica applies again the slots since its last checkpoint, which its peers may have
applied with the old binary. Stopping at bytes that they skipped would keep that replica down for good.

| option | verdict |
|---|---|
| Skip whatever claims version 1 to 4 | The skip would live for ever, in new clusters too. It also misses the garbage with other first bytes, which 0.1.0 skipped as well. |
| Skip only while the WAL is replayed at a start | Replicas replay different slots, so they would disagree. |
| Skip until the log's first command of version 5 | Chosen. That is one place in the log for everyone, a row remembers that it has passed, and a new cluster starts after it. Each member advertises its release when it first serves, so the window closes within a second. |

The one skipped command that an honest replica ever wrote, a report of a low disk, now decodes as a no-op.

**The same kind of bug, elsewhere.**

| what was dropped | effect | now |
|---|---|---|
| Rights or a quota in unknown words, at apply | They meant "none", so a release that added a word would have forked the log. | An error, from command version 5 on |
| Bytes after a row, a message or a WAL record | Postcard ignores them, so an added field would have been lost. | An error |
| A checkpoint whose checksum or lineage did not decode | It was taken for an old checkpoint without them. | An error, unless the checkpoint ends exactly there |
| An unknown protobuf field in an append | A newer client's condition would have been ignored, by a replica or by a follower that encodes the append again. | That append is refused. HTTP already did so. |
| An unknown field in an entry that a follower copies | Its copy would have differed from its source's. | Each response names the cluster version, and a follower that is too old takes nothing. |
| Unknown rows in a peer's state, and unknown WAL records | Already errors | The error now names the cluster version, if that explains it. |

The check for unknown fields compares the decoded append's encoded length with the bytes that came. Only if they differ does it walk
the bytes against the schema, since other encoders may write defaults that ours omits. Reads may still have unknown fields.

**Tests replaced.** `a_garbled_command_is_skipped_and_changes_nothing` and `a_command_from_a_later_version_stops_the_machine` became
`a_command_that_this_release_cannot_read_stops_the_machine_and_is_never_skipped` and
`what_release_0_1_skipped_is_skipped_again_until_the_first_command_of_0_2`, which try the same bytes and more.
`a_barrier_is_no_bytes_and_a_command_has_none_to_spare` now expects an error.
