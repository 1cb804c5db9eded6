# M12: A very thin link without a queue carried no large append

**How it showed.** A link of 256 kbit/s that drops what it cannot send at once never carried an append of 200 KB, which blocked those behind it.

**Cause.** Loss without a queue may be random, so it never cuts the estimate below 1 Mbit/s. Three quarters of the packets were then lost, and no
batch of 16 KiB arrived whole.

**Fix.** An experiment tells the two apart (`link/policer.rs`). After three seconds in which over 55% is lost and under 1 Mbit/s arrives, the link sends for a second at 85% of
what arrived, with few repairs. If the loss goes on, it is random, and the link is left alone for 24 s. If it ends, the limit is lifted all the same, and only loss that comes straight back
earns a limit of 2 s, which then doubles up to 24 s. The estimate's own rule is unchanged.

**Tests.** `a_very_thin_link_without_a_queue_carries_large_batches`, `heavy_random_loss_is_not_taken_for_a_policer_whenever_it_ends` and `a_link_is_used_in_full_again_once_its_policer_is_gone`.

**Cost.** After a policer is removed, its limit stays for up to 24 s. The return from 20 s of 70 to 90% random loss takes 1 to 2 s as before, and up to 3 s if the loss ends during the experiment.
A policed link carries 30 to 40% of its rate in whole batches. At 160 kbit/s, which is close to the least rate that we ever send at, it carries only 2 to 18 batches a minute.

**What failed.** Lowering the floor is not enough: the loss then counts as normal, and the rate grows past the wire again sooner than so few packets can show it.

| | batches in a minute, of 120 | seconds to return from random loss |
|---|---|---|
| before | 0 | 1 to 2 |
| no floor for a cut if the floor itself loses over 65% | 7 | 3 to 5 |
| no floor from then on, until the link carries 1 Mbit/s | 11 | 3 to 5 |
| the same, and growing four times more slowly meanwhile | 10 | 12 to 16 |
| the experiment | 39 | 1 to 2 |

**Attacked.** With flow control alone, by drawn runs of loss of 60 to 100% and calm, each of 1 to 7 s, and with policers from 136 to 320 kbit/s. Two holes were found.

- Loss that ended during the experiment and came back within 8 s, even as a cut, pinned a good link at a low rate for up to 10 s, in 2 of 120 runs. Now the first limit lasts 2 s and not 8, and a second that carries twice the
  limit disproves the policer. Of 200 runs none took over 3 s to return. `loss_that_comes_and_goes_does_not_pin_a_good_link_at_a_low_rate`
- A policer could drop every status and pass the repair that rebuilt it. Only originals asked for a report, so none came, and the limit was never lifted. A rebuilt symbol now asks too. `a_link_goes_on_reporting_when_only_repairs_arrive`

Pauses were tried only as cuts, and nothing was tried on processes.

**Replaced later.** [Every cut is now such an experiment](../one-rate.md), and the policer's own is gone. The tests are unchanged.
