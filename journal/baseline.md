# The baseline

The baseline is `d6215f9`, the first commit that we saw run under the lab from start to finish. `64041b8`, seven commits
earlier, has all the parts but failed when we tried to build and run it; we did not try those between. **It already had the
hedged design**, so it shows what later work changed, not what the design is worth. Each commit ran under its own lab
and client, on the machine that [performance.md](runs-up-to-0.2.0.md) describes. Times are in milliseconds.

| scenario | p50 | p99 | p99 stretch | longest gap | etcd 3.7.4: p50 | p99 | p99 stretch | longest gap |
|---|---|---|---|---|---|---|---|---|
| weather (baseline: worst of three) | 228 | 359 | 1.96 | 168 | 6,108 | 36% unanswered | | 14,365 |
| steady | 166 | 271 | 1.49 | 8 | 191 | 354 | 2.14 | 13 |
| pause | 233 | 282 | 1.68 | 50 | 317 | 2,426 | 13.3 | 1,729 |
| slow-link | 203 | 3,091 | 1.75 | 158 | 307 | 1.3% unanswered | | 3,020 |
| lossy | 175 | 282 | 1.55 | 17 | 199 | 364 | 2.19 | 7 |
| three-down | 262 | 419 | 1.64 | 133 | 360 | 2,998 | 9.69 | 2,343 |
| hunted | 220 | 379 | 2.22 | 413 | 1,911 | 14,778 | 102 | 2,901 |
| blackout | 188 | 311 | 1.56 | 99 | | 51% unanswered | | 24,474 |

One run each otherwise, and none of `tenfold` or `long-cut`. The baseline kept every promise and answered every append.
etcd had its default timeouts; its `lossy` and `blackout` ran on a shared machine.

## What changed by `4fb1356`

Played alternately on `weather`, p99 went from 355-359 to 322-328. The ranges of stretch overlap (1.77-1.96 and 1.75-1.79),
and so do the longest gaps (72-168 and 46-186). Peak memory fell from 404-446 MiB to 330-360, and CPU *rose* from 762-775 s to
797-835. `hunted` improved; the other p99s barely moved. `steady` took 383-406 s of CPU against 330, in another sitting.

## What went wrong in measuring

- **etcd on `weather` at full load gave no clean figure.** With either setting it fell behind for good, and our first two
  runs had not finished after 250 s. We stopped the next two at 168 s, after every append's 20 s had run out, added an `end`
  line by hand and measured those histories, so they have no verdict. The lab was 149 and 213 ms late in them, and 191 ms
  on `blackout`. We do not know how much our client's resends feed the collapse. Hence the comparison at a fifth of the load.
- **A busy machine hurts etcd.** Its p99 on `pause` was 2,426 on the quiet machine, and 2,182, 2,618 and 5,431 on the shared
  one. The plot uses the best. Our run in the plot is our worst of four: p99 314, longest gap 352.
- **One good run of `tenfold` proved nothing.** One run in four had a p99 of 285; the others 2,471, 4,717 and 6,170. In the
  first of those the first half was healthy, and then waits rose to 10 s for about 8 s, most of all at one site.

## The long scenarios, later

| | baseline | etcd 3.7.4 |
|---|---|---|
| `tenfold` | p99 280, 287, and 4% unanswered with the lab 184 ms late | no append answered, with the lab 6.7 s late, on eleven cores |
| `long-cut` | p99 309; current after 23 s, whole after 67 s, but the others' stretch was 8.6 meanwhile | the worst connected site's p99 about 400 in the cut; at its end every connected site's is 1.1 to 3.4 s for ten seconds |

**etcd's `long-cut` has no verdict.** The lab never compacts it, and seven copies outgrew a machine of 128 GB about 75 s after the cut
ended, with either setting. We stopped it there, and measured every tenth append.

etcd's wide-area timeouts were better on `hunted` (p99 4,649), `blackout` (34% unanswered against 38%) and `slow-link` (1.1%), and worse on
`three-down` (12,459), `lossy` (370), `steady` (360), `pause` (4,421) and `weather` (42% unanswered). One run each; the lab was 39 to 213 ms
late wherever etcd fell behind.
