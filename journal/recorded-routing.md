# Three routers, one set of decisions

**The problem.** Rust, Go and Python [each have a router](three-clients.md), and nothing failed if a change missed one. The ports' tests copied some of
the Rust tests and their bounds, but a bound has room in it. In one overload the three resent 1,073, 1,078 and 860 calls, and all passed.

## Options

| | why not, or why |
|---|---|
| Port more of the Rust tests | A new rule still needs three new tests, and whoever forgets the rule forgets its test. |
| Write the expected decisions by hand | Readable, but few, and all to be worked out again after each change. |
| Generate recordings during each test run | Never stale, but a change of behaviour would not show in a diff, and the ports' tests would need Rust. |
| **Record the Rust router, and commit the recordings** | A port needs only a parser. A changed rule is a diff, and the ports fail until they have it. |

Only the last was built. There are 17 situations, 11 scripted and 6 drawn from seeds, with 5,839 decisions in 313 KB. They include the time of each next
tick, to the nanosecond. That makes a wrong delay show at once, and not only in the rare run where it changes a send.

## What they found

When first replayed, Go differed in all 16 recordings that there were then.

- Both ports left the tag out of a message's size, and so expected pulses half a microsecond sooner.
- Both kept the backlog's calls among the open ones. Every review passed over them, and they made reviews rarer for the other calls. This is the one difference that could cost time under load.
- Go sent one replica's probe before another's calls. Python sent to the replicas in the order in which it first had a call for them.
- Rust plans one more tick after it resends a shed call. The ports now do too.
- Python counted seconds in floating point, in which a timer that is due at this very moment may or may not be. Its router now counts nanoseconds. The fading of slack, which rounded differently in Rust and Go,
  now uses whole numbers in all three.
- Python reviewed its calls a quarter as often, on a guess. We measured 8 µs for each call on a busy machine, against a gap of 25 µs for each, and gave it the same rule.
  With thousands of calls open, reviews can therefore take a third of its time, where they could take a twelfth.

## Do they notice?

We planted one difference at a time in each port: every constant of the router doubled, and every `and` and `or` exchanged.

| | planted | caught at first | after lengthening two situations |
|---|---|---|---|
| Go | 74 | 71 | 74 |
| Python | 69 | 66 | 69 |

The same three escaped in both: two in the memory of where the log has been seen, and one for the last call of an ordered stream. The situation meant for the first two was too short.
We had assumed that a client soon notices that its home has stopped advancing. It took 2.4 s, because it asks the other replicas only every 3 s.

The recordings cover the router alone. A subscription's decisions are still written three times and checked only by the conformance suite.
