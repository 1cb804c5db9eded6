# Packages

**The problem.** Installing meant building from source, and making a user and folders by hand. Nothing said how to run in a container. There, the usual ways to
keep state can cost an operator's visit after each restart, or acknowledged appends.

## Which C library

The allocator is mimalloc in every build, so musl's slow one did not matter. We ran 500,000 appends of 256 bytes through three replicas with TLS, alternating the builds (busy machine).

| build | user CPU seconds | share of that in `memcpy`, `memcmp` and their kin | verdict |
|---|---|---|---|
| glibc, dynamic | 16.7, 18.5, 20.8 | 13.9%, 13.3%, 11.7% | What the tests and benchmarks run |
| musl | 19.0, 20.7, 24.0 | 16.4%, 15.1%, 12.5% | No |
| **glibc, static** | 18.2, 23.9, 18.4 | 14.0%, 10.5%, 12.6% | Chosen |

The seconds are too noisy to rank. The shares suggest that musl costs about 2%, while static glibc shows the same vector routines as the dynamic one.
We had expected to choose musl. What decided against it was that Rust's `Metadata::created` is unsupported there. The upgrade from 0.1.0 uses a file's time of birth to
tell a copied folder from its original, so that guard would have been off, silently and only in the shipped binary.

Static glibc had two traps of its own:

- `getaddrinfo` loads the plugins of `/etc/nsswitch.conf`. `strace` showed the "static" binary opening `libnss_systemd.so.2` and the host's `libc.so.6`. It now tells glibc to use only
  the built-in `files` and `dns`, and opens no library. That is the binary's one `unsafe` call. A resolver written in Rust would have replaced three call sites and added a large dependency.
- `getrandom` finds its system call with `dlsym`, and otherwise opens `/dev/urandom`. In a root without that file, `init` aborted. The build now names the system call.

## Where a container keeps its anchor

| place | after every container is replaced |
|---|---|
| In the image's own layer | Counts as a reboot. A volume that was rolled back goes unnoticed. |
| In the data's volume | A snapshot includes it, so it proves the old data. |
| A `hostPath` | Each pod that changes nodes counts as moved. A majority of those needs `vouch`. |
| An `emptyDir`, or a `VOLUME` line's unnamed volume | Looked like a lasting disk. With seven replicas in namespaces, all were in doubt after one restart, and no append succeeded. |
| **A second claim, or a named volume** | Proven, or rebooted on another node. |

Users will reach for an `emptyDir` whatever we ship, so the replica now recognises that and unnamed volumes by their paths in `/proc/self/mountinfo`. It warns, and takes the next start for a reboot.
The price of a second claim is that a tool which restores all of a namespace's volumes restores the anchor too. The claim has Velero's label against that.

## How a member gets its first folder

A founding folder votes at once, so it must be used only once.

| option | verdict |
|---|---|
| A Secret, copied to an empty volume by an init container | The usual way. After the loss of both claims the member would vote again with no memory. A Secret also holds only 1 MiB, and a restored folder has gigabytes. |
| The same, and the operator deletes the Secret | Safe only if nobody forgets. |
| **The pod waits, and a script moves the folder to it** | One way for `init`, `restore`, `member add` and `member replace`. It is not declarative, and certificates live on the volume. |

Compose does the same in a service that runs once. It was tested by taking away each of its volumes in turn.

The Debian package is made by a short script around `dpkg-deb`. `cargo-deb` would have been one more tool to compile. `lintian` objects that the maintainer has no address, that the binary keeps its symbols (we want
backtraces), and to the form of the licence and changelog. [docs/install.md](../docs/install.md#what-is-tested) says how far each package is checked.
