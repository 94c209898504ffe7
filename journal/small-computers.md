# A member on a NAS or Raspberry Pi

Three in five members are laptops that are online for some hours a day. Many of their homes have a small computer that is always on, but it has no
screen, may have 32 bits, and takes software as a container or a service.

## 32 bits

The program failed to compile in one line, and the tests in two. That was the least of it: `int` has 32 bits, a pack has 48 GB, and the compiler
reports no overflow. Running the tests as 32-bit x86 programs found none either (94 packages passed; one test failed once under load and passed 30 reruns), because their packs are small.

So a throwaway type checker listed every conversion to `int`, every product and sum of `int`s and every such field on the wire: 619 sites, read one by one.

| Found | Effect on 32 bits |
|---|---|
| Pieces times piece size, for the number of workers that hash or decrypt | A negative count for a batch over 2 GiB |
| The same product in four limits of the store, and two rates | Limits that stop applying, and negative rates |
| A fiftieth of the pack as an `int` | The least backlog limit, above 107 GB |
| 1,000 times a partner's pieces, and a stratum times the candidates | A wrong progress above 2.1 million pieces; a panic in a large sample |
| A torn piece index of the spool | A negative index |
| A server's egress in `/metrics` | It wraps at 2 GiB |

No atomic needed aligning, since all are of the types `atomic.Int64` and `Uint64`, and the only mapping is the trace's small window.

| Real processes, on loopback | Result |
|---|---|
| ARMv6 under qemu and one native partner, a file of 4.5 GB, killed once at 30% | Identical, in 12.6 minutes on three shared cores |
| The same directory as 32-bit x86, after an edit at 4.40 GB and a correction at 4.35 GB | Identical; the edit was kept beside it |
| 32-bit x86 with a pack of 48 GB in 183,143 pieces, importing its own copies | The first 5 GB, in 39 MB of memory. Then it was stopped, for lack of disk space |

The storage and transport tests also pass under `qemu-arm`, but took 9 minutes, the store 436 s of them. CI runs them as x86 programs, and emulates only the download.
ARMv6 was chosen over ARMv7 because 32-bit Raspberry Pi OS also runs on the Pi Zero. Servers are not supported on 32 bits; their products of members and bytes were read but not tested.

## The page from another computer

| Option | Why not |
|---|---|
| The link of "Watch on another device" | It is turned on from the page that cannot be reached, and must not let a guest's phone change anything |
| HTTP Basic authentication, as on the dashboard | The password crosses the network with each poll, and a slow hash would run for each. The page's API already uses that header |
| A session cookie | Cookies ignore ports, so every other service of the NAS would receive it, and it needs a defence against forged requests |
| A self-signed certificate | It teaches members to dismiss the browser's warning, and stops no active attacker |
| A password that is exchanged for the kind of token that the page already uses | Chosen. The API and the page's code are the same |

The tokens are a keyed hash of the stored password hash, so there is no table of sessions, and a new password or a restart ends them all. The player gets a token of
its own, because the local one is permanent and members paste it into other programs.

A container has no terminal at its first start. Refusing to start without a password would loop, and letting the first visitor choose one is a race that a guest can win.
So the first start generates one and prints it once. bcrypt was preferred to Argon2, whose recommended memory for each attempt is much of what a small NAS has.

`0.0.0.0` makes Go listen on IPv6 too, where a home has public addresses, so an IPv4 address now means IPv4 only. Public client addresses are refused anyway.
A proxy or a container's port forwarding hides them, which is why the password is still rate-limited in total, and why the manual says not to forward the port.

## Images

The image is one static program, the CA certificates and an empty `/data`. `go-containerregistry` would have added a module and a build program for that.
`umoci` and `skopeo` from Debian do it in five commands. The time zones are compiled in, since online hours are local. `crun` refused the build machine's cgroup layout, so no runtime has
started the images: they were unpacked, and their commands run in a chroot as user 1000. There a member logged in, joined the server's image, completed, changed its password and restarted.
