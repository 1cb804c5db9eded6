# A repeated `member replace` removed the new member

**Found by** an independent tester (a model), following the manual's advice for Kubernetes.

**How it showed.** `member replace c c=...` kept the name and the addresses. The new c caught up and voted. The same command, repeated, removed it for good and exited with 0.

**Cause.** The command looked the name up afresh, and the name was now the new member's.

**Options.** A repeat is, word for word, the command that replaces c again when its next host is lost. So no record of earlier replacements can tell the two apart, in the log or in the operator's folder. Only the member's state can.

**Fix.** If the member to remove already has the newcomer's name and addresses, it is replaced only if it votes and has been silent for 3 s. One that is running, or still joining, is kept, and the command says so and exits with 0.

**What it costs.** Such a replacement takes 3 s longer, and the old member must be stopped first, as it had to be before the new one could take its ports.

**What is left.** A repeat while the new member votes and is down cannot be told from a second replacement, and is carried out as one.
For the same reason, a member that runs on a host that was broken into is kept. The command and the manual now say to give a new name then.

**Where else we looked.** `member add` and `raise-version` state a goal, and the server's request names an ID. `member remove` had [the opposite fault](709-repeated-changes-of-members.md).

**Test.** `a_repeated_replacement_under_the_same_name_spares_the_new_member_until_that_is_lost_too` failed before.
`a_repeated_replacement_under_the_same_name_spares_a_new_member_that_is_down` is expected to fail.

## The second fix: the command names an ID

The first fix guessed from the member's state, because the command's words had to stay. They no longer do. If the name and addresses stay, `member replace` now requires `--id`, and removes that member or nobody.
An ID that is gone, and is lower than that of the member with the newcomer's name and addresses, marks a repeat. Any other ID is refused. The server's request always named an ID, and so does etcd's `member remove`.

This deletes `is_up`, its two waits of 3 s, and the rule that a running member cannot be replaced under its own name.

**Cost.** Scripts must pass the ID, as the lab and the audit now do. A script that looks the ID up afresh for each retry brings the bug back, so both read it once, before the first attempt.

**Tests.** The expected failure now passes, with the ID. `a_replacement_under_the_same_name_removes_nobody_without_that_members_id` covers a missing or wrong one.
