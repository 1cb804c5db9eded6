# Encrypting backups without losing them

**The problem.** A backup held every value in the clear, and backups travel to places that the cluster's disks do not. But encryption adds a way to lose everything:
years of backups that verify, and a key that nobody has. So the question for each design was when the operator finds out that the key is gone.

| option | finds out |
|---|---|
| `init` makes a key, and `backup` encrypts to its public half | At the restore. Nobody ever had to touch the key. This is the only option that needs no upgrade step for new clusters. |
| Derive it from `root`'s key, or the authority's | At the restore. Those keys are now renewed, and each renewal would orphan the older backups. |
| The operator gives a public key | At the restore, if the secret half has been lost since. |
| The operator types the secret back once, and the log keeps the public half | At the restore, if it is lost later. |
| **Each backup takes the secret key, and decrypts what it wrote** | At the next backup, while the cluster is still there. |

We chose the last. `backup-key` only prints, so the operator must put the key somewhere, and `--key` takes a pipe, so each backup can fetch it from there.

**What it costs.** The backup host sees the secret. It already has credentials that read every value, so a thief there gains only the older backups. Whoever minds can pipe `--plain` into `age -r`.
Existing jobs fail until they get a key, which the changelog says. And no program can tell whether a file has a copy elsewhere: a key that lives only on the backup host dies with it. Each backup says so.

[A continuous backup](continuous-backup.md) runs all day, so it has only the public key. A daily `quorumline backups`, with an alert on its age, finds out instead.

An open cluster's backup stays plain without a key. Anyone who reaches such a port can take one, and `dev` should need no ceremony.

The library is `age`: it streams, detects a cut or a flipped bit, and has independent tools. Its X25519 keys are marked as legacy, and backups are kept for years, so new keys are post-quantum. Both kinds are read.
The command encrypts, and not the replica, so the wire and the backup's own format are unchanged.

**At rest** we encrypt nothing ourselves. A cipher under the WAL would need its own story for torn writes, and the kernel has one. The manual's `fscrypt` recipe was run on an ext4 loop device:
a value that was acknowledged before `kill -9` was absent from the raw image, as were the private keys, while a control file outside the folder was found. The value read back after a remount and an unlock.
The test machine had no device mapper, so LUKS was not tried.
