# Fuzzing

The decoders had tests that mangled real bytes from fixed seeds. Those try the same cases for ever, and did not reach the
configuration, certificates, or any request that was nearly valid.

| option | |
|---|---|
| A target for each `decode` function, on raw bytes | Most of them are postcard or prost, which others fuzz. What can go wrong is what we then do with a well-formed lie, and raw bytes do not pass a checksum. |
| AFL++, honggfuzz | Each builds a fuzzer from C, and wants system packages or settings. Not tried. |
| **libFuzzer, steering the tests that we had** | Chosen. Without a sanitizer it runs on the stable compiler, and we have no `unsafe`. |

A case takes its choices from `Dice`, which are either a seeded generator or the fuzzer's bytes. So there is no second set
of targets to rot, and no corpus to commit. The client port is fuzzed through the socket of a real replica, which is slow
but needs no door into private code, and covers what lies behind the JSON too. CI runs only the seeds.

## Found

**A peer could crash a replica with a counter at its limit.** Counters above 2^56 are refused when decoded, so that adding
to one cannot overflow. But a replica that adopts one at the limit and adds one cannot decode its own batch, and it did
decode each batch that it made, to find the pieces. It now computes where they lie. It takes a lying peer. The old seeds had
missed it by luck: it showed as soon as the move to `Dice` changed the draws.

**A manifest could crash a replica with a log that begins at 0.** The store's status subtracted one from the start of its
first hole. It takes a false manifest with a true checksum. libFuzzer found it in a minute; 60,000 seeds had not.

## How much it shows

Each of the 19 targets ran for at least four minutes on one busy core, and those of the consensus, the store and the
client port for longer. That was millions of cases for the small decoders, but only 10,000 to 100,000 for `messages`,
`records_and_checkpoints`, `datagrams`, `http` and `grpc`.

We also tested the fuzzer, and it failed twice. With the first bug put back, `replayed_messages` did not find it in three
runs of up to three minutes. Nor did `datagrams` find a planted panic on one 48-bit number, with or without `-use_value_profile`: bytes that
pass through `Dice` seem to hide comparisons from libFuzzer. So it finds new branches well and single values badly.
Mangling now also writes numbers next to powers of two, which is where our limits lie.

Once reports named missing symbols, `datagrams` ran for five more minutes (80,945 cases) and found nothing. Nor had its seeds
found [the crash on a leap of a peer's clock](relaxed-tests.md#a-fourth-reading), which takes four reports that fit together.
