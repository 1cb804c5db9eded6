# 4231: `rollback --archive --id` refuses a point that a successor gave up

**Open.** It is what remains of 2807. **Found by** an independent tester (a model), who tried to break that fix. It was found too late for an expected failure.

The command exits with 6 at every repeat. Without `--id` it works. By reading, the replica's refusal comes wrapped as an unknown outcome, which the new branch does not match.
