# S5: A revoked follower still wrote

**How it showed.** Root revoked a follower's `forward` right. After that was acknowledged, the follower sent appends in root's name to a
replica that had been paused. They were written, at positions after the revocation.

**Cause.** A follower's right was checked only on arrival, by the store of the replica that took the append. That store can be behind.

**Fix.** A request names every follower on its way, and each is judged again when the request is applied. This is version 4 of the
commands. Commands of version 3 that are replayed after an upgrade keep their outcomes.

**Tests.** `no_forwarded_write_follows_the_revocation_of_any_follower_on_its_way`, `a_forwarded_command_of_version_3_keeps_its_outcome`.

**Cost.** A new format, so all replicas are upgraded together. A forwarded command grows by one byte and by the names of the earlier
followers. Each of its keys is looked up once more in each follower's rules.

**Attacked.** 900,000 random commands of versions 1 to 3, with changes of rights, leases and forwarders, had the same outcomes in the machines of `4bda1e4` and of now, also after loading the old one's rows.
Reading found no way for a write to pass a revocation. But judging a chain again made [forwarded renewals dear](work-outgrew-the-window.md).
