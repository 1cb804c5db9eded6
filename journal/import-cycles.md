# Import cycles, and one simulated driver

`cargo xtask tidy` refuses modules that depend on each other, so that each crate can be read from the bottom up. Eight crates were
excused. In `state`, 15 modules formed one cycle, and in `storage` most of the store did.

## Three kinds of cycle

| kind | example | cure |
|---|---|---|
| A small type lived in the first module that needed it | `Invalid` in `command`, which imported seven modules that needed it | Move the type into a module of its own |
| A struct's methods were spread over files that also defined its fields' types | `Store` and `Maintainer`; `Agreement` and `Tip` | Move the fields' types below the struct, and its constructor above |
| One folder held two layers | `store/files` had the blocks that the index is made of, and the manifest that lists the index | Split it, into `blocks` and `files` |

Only one cycle was in the logic. In `transport`, a node opened links, and a link started tasks that called the node. A link now takes
just the function that delivers events, and the node starts the tasks.

Relaxing the lint, so that a module and its children count as one, would have excused the second kind at no cost. But that kind hid the
third: nobody had seen that the manifest's decoder depended on backups and on the migration.

The lint sees paths, not method calls. So a method that is defined in a higher module can still be called from a lower one.

## One driver

The seeded worlds and the player each connected a replica to its WAL, anchor, store and transfers, and had drifted apart:

| | seeded worlds | player |
|---|---|---|
| The WAL pays from the disk budget | yes | no |
| The anchor hears of the store's checkpoints | yes | no |
| The replica hears that a catch-up ran out of space | yes | no |

`testing/sim/src/driver.rs` now has each step once, as the seeded worlds had it.

One `turn` for both was considered and not built. The seeded worlds serve transfers before the tick, make each thread an event that may
come late, and check promises between the steps. The player serves them after the tick, and models the disk's speed. A common order would
give every recorded seed and every figure of the player another history, and a common loop would need a hook between nearly every two
steps. So the two schedules remain, as do the two disks: one tears writes, and the other stores gigabytes of zeros cheaply.

## The check

Seeds 1 to 150 were traced before the renaming and after the driver. 149 traces are equal, but for the line that prints the plan and
two renamed words. Seed 105 ran out of time on a busy machine, and is equal as far as it got. The player's output was not compared.
