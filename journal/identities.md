# The organisation's own certificates, and roles

**The problem.** A tester (a model), playing a new user, tried a SPIFFE certificate and one with only a common name. Both were
refused. A SPIFFE certificate may have one URI, so 400 services would each have needed a second certificate. Confining 240 sites
to their own prefixes took 240 sets of rules.

| question | chosen | not chosen, and why |
|---|---|---|
| Where the authorities live | In the log, under `.rights/`, which every follower already mirrors | A file on each node: 250 files to keep in step, and a rule could name an authority that one node lacks. |
| Who applies the rules | The client port. The machine only checks their form | The machine: it would have to parse X.509 alike in every release. |
| How an authority is kept to its rules | The handshake takes any of them, and the chain is then verified again against the rule's own | One pool of roots: a partner's authority could then issue any identity, or a `quorumline://` name. |
| Revoking an identity | A hash of the identity goes into the list of revoked keys, and travels with a request in place of the key's | A second list: it would repeat the checks at reads, at followers and in the log. Sending both hashes would overflow the eight that a chain of followers carries. So the log knows a mapped caller by its identity alone, and only nodes judge its key. |
| Who holds a role | Every service whose name begins alike | A line `role NAME` in each service's rights: that is still 240 entries, and one more for each new site. |
| Keeping `{service}` narrow | It needs a separator on each side, and names that begin with a dot get no role | Checking names as they come: `pop-1` is a fine name, and it is `acks/{service}` that is wrong. |
| Rotation for clients that are not ours | `GOAWAY` shortly before the certificate ends | Closing at its end, as before: that fails the calls under way once an hour. Letting a connection outlive its certificate would make the hour meaningless. |

**Cost.** A cluster without roles pays one test of an empty map for each look-up of rights. With roles it pays a lock and a hash
look-up. A handshake verifies the chain once more, and only if some rule exists.

**Tests.** `tests/etcd/identities.rs` in the binary's crate, and the rights tests of `state`.

A certificate that no rule maps still gives the command line's exit code 5, with a message that names the cause. A tester had expected 7, "denied". But a refusal at the
handshake also comes from a certificate that is about to be renewed, and `backup --follow` ends for good at a denial.
