# The desktop program

## Problem

A download lasts 5 to 21 hours, and nothing prevented sleep. Start at login was off, and named the unpacked directory. On Windows, closing the console stopped Pollen.
No real Windows or macOS machine was available, so the options were compared from the vendors' documentation.

## Preventing sleep

| System | Options | Choice |
|---|---|---|
| Windows | `SetThreadExecutionState` belongs to a thread and has no execution request, which Modern Standby needs. Power requests have both, but end when the user suspends | Power requests, renewed every 30 s |
| macOS | IOKit assertions need cgo or a loader, and the release is cross-compiled | `caffeinate -i` |
| Linux | A D-Bus library would be linked into every member for one call | The desktop's inhibitor program, then `systemd-inhibit` |

The inhibitor runs `cat` on a pipe. An echoed byte proves that the request was granted, and the request ends even after SIGKILL.

## Taking over

The new process asks the running one for its version through the page's API, and tells an older one to quit. A version file beside the lock would say nothing about
a process that is already quitting, which was the cause of "a start within 2 s of Quit leaves nothing running". The page now closes before the peer does.

The page's token survives a restart, so an open tab continues. The cost: while Pollen is stopped, another user of the same computer could take the port and receive the token
from that tab. The token is replaced if the port is still taken at the next start.

## The end of a release

A signed flag would never reach members once the servers are off, so it is a signed time. A wrong clock can then end a release early, which is why the end stops only start at
login and the power request, and never the download.
