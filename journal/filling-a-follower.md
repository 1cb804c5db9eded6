# Filling a follower

**The problem.** A new follower in its source's room filled at [61 to 162 MB/s](rebuilding.md#filling-a-follower), and the aim is 250. We had called the profiles flat, and had concluded that only a new format would help.

## What a second look found

| cost | share | cure |
|---|---|---|
| The source compressed everything, although the follower was on loopback | Over a quarter of the source | [Bug 1160](bugs/1160-a-follower-in-the-same-room-got-packs.md) |
| `memcmp`, for a few short comparisons | 4% of the source, and 14 to 18% of the follower | Test for an empty slice first, in two places |
| A page was encoded, and then decoded so that its values would share its memory | About a tenth of the source | Compute where each value lies |

**An empty slice is slow to compare with.** Its pointer names no memory. glibc's `memcmp` for AVX-512 loads from it under an empty mask, and 87% of that function's samples were on that load and the comparison with it. We take that for the
processor suppressing a fault. The whole log's prefix is empty, and so is the start of most of the index's runs, which every lookup compares with. In a snapshot, `memcmp` fell from 14% of the follower to 8.

The three were timed only together.

## Figures

`scenarios/worlds/fill.py OLD NEW`: one replica and one follower on loopback without TLS, on a quiet machine, with data in memory. The builds took turns. The new one also has other work of the same days.

| from a snapshot | MB/s before | after | the source's µs an entry | the follower's |
|---|--:|--:|--:|--:|
| 4 million keys of 24 bytes, values of 64 | 85, 69, 76 | **137, 125, 122** | 2.4 to 1.7 | 2.1 to 2.1 |
| 1 million values of 1,000 bytes | 144, 150, 148 | **259, 266, 251** | 9.9 to 6.7 | 9.3 to 8.8 |

**The aim is met with values of 1 KB, barely, and half met with small ones.** That run was ended before it came to filling from the log. With a tenth of the keys, once, on four crowded cores, that went from 41 to 59 MB/s and from 95 to 169.

## What failed

QUIC is nearly half of the source's cost with large values, so we blocked UDP. TCP was slower: 103 MB/s against 164, on four cores. Within a site its window is a fixed 256 KiB, and the ends then wait for each other.

## What is left

250 MB/s of small entries is 0.65 µs for each, and they take 1.3. No function is now over an eighth of either end. One task at the source still turns each frame into an entry and then into protobuf, with four allocations. One task at the follower turns
it back, and also sorts and merges the index. It would take stored frames on the wire, with the payer left out and a format that both ends agree on, and a second thread for the index. Neither was built.
