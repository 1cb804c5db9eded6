# An operator's command that lands late

**Decision.** Every command on the members, the retention or the cluster version names what the operator saw when it began. It is over once
any command on that subject has been applied since, and it never ends before that. The replicas that have signed a removal call it off when
its check stops holding. [`commands.rs`](../crates/core/replica/src/commands.rs) has the steps, without I/O.

## The problem

A command can wait for any time in three places, and each needed its own guard ([3011](bugs/3011-a-late-removal-stopped-the-cluster.md),
[3004](bugs/3004-a-retention-that-was-called-off-landed.md), [2409](bugs/2409-a-late-twin-undid-a-later-retention.md)).

| where it waits | why the old guard missed it |
|---|---|
| On the operator's link, perhaps as a hedged twin | The replica read the guard on arrival, so any late copy was fresh. |
| In a replica's lane | The guard moved only if a later command changed something. |
| In a call that is still open at a replica that is cut off | The call treated the request as a goal, and proposed it again after any change. |

## A removal whose check has grown old

The options were weighed on paper, and only the last was built.

| option | verdict |
|---|---|
| A change is valid for N slots | The tester's cure. An idle cluster decides no slot, so an hour-old removal lands in the very next one. |
| A change is valid until a time of the log | The cut-off replica's own proposal carries only old stamps. |
| The asker withdraws it | The withdrawal is behind the removal in the same lane, and a cut can end between them. |
| Joint consensus, or a second phase | Some message is always the last, and its sender can be cut off. Raft's joint state is stuck in the same way. |
| Voters refuse to vote for it | A lane is ordered, so that would stop every append behind it. |
| Signers void it after a time | On a network that is slower than that time, no removal would ever land. |
| **Signers void it when they lose the asker, or the majority that stays** | Chosen. A majority signs each removal already, so no message or timer is new, and it works at cluster version 4. |

The seeds found a hole in the first version. The asker was cut off before anybody had signed, and old packets kept it hearing the member that
would stay. After the heal the leaver's signature completed a majority. So a majority of those who stay must sign too.

Only a loss of contact counts. Otherwise a flaky member, which is the usual one to remove, could void its own removal for ever.

**What remains.** Only a majority that can commit can void a removal. So one of three members that is down still lands late, if its asker is cut off
([4200](bugs/4200-a-removal-that-no-majority-could-void.md)). If a member that stays dies within two seconds of the cut, nobody may be left to void the removal. That cannot be told from
its death just after the removal. A signer that restarts in those two seconds forgets the removal, which matters only if it is the last signer
in the connected majority.

## Telling an operator's change from a replica's

A call that is still open must go on after a joiner takes its vote or a rebooted disk proves itself, and must stop after another operator's command.
The first design compared the lists, and had the command line retry. It could not tell a reboot from a command that changes nothing, since both
only raise the version. A call-off is now the change that "revokes" exactly the keys that are revoked already. No replica proposes that by itself,
and version 4 applies it, so each replica can work out `commanded_version` as it applies slots. After a restart or a catch-up it assumes the
present version, which can only fail a command.

## A raise has no guard

The raise to version 5 is applied by version 4's rules, which cannot change. But a raise is void unless all whom it lists have advertised a
release, and any advertisement forgets those that it does not list. So the command first advertises a made-up member, and lists it in the raise.
That ticket depends on the guard and on the replica, so that twins do not erase each other's, and a late advertisement cannot revive another
lane's raise.

## Quotas

They are keys. `quota reset`, `compaction` and `request-ids` were plain writes, and are now conditional. `quota set` was conditional, but "the key
is absent" holds again after a `reset`. It now creates an empty quota first, which is harmless when it is late. A `quota set` that still runs
merges its limits into a later command's, as it always did. Rights and streams are [only partly guarded](bugs/4043-a-late-grant-or-stream-setting.md).

## The seeds

[`operators.rs`](../testing/sim/src/world/operators.rs) cuts the asked replica off at a random moment, runs a later command that changes nothing or
is refused, heals, and delivers a twin. Each test plays 60 seeds at versions 4 and 5, with and without load.

With the fixes taken out, the three tests of a later command fail, and so does that of a removal that has waited. The test of a retention that has
waited was not seen to fail without its fix.

## The cost

- Each of these commands makes one more call, to read its guard.
- A change of members waits for a checkpoint of the stores, about a second, and a refusal comes after 5 s and not 3.
- A member command that changes nothing now raises the members' version. It so uses one of the 64 landmarks by which clones are told apart.
- Of two such commands that run at once, one fails.
- One new command at version 5. The path of an append is untouched.
