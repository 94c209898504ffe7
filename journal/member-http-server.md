# One HTTP server for a member, and no test hooks

## Problem

Every peer opened a listener for the player, even without a stream, and a failure to open it or to record its address
stopped the pack. That socket also kept the peer out of simulation. `pollen start` opened a second listener for the page.
The page, the player and the dashboard each had a Host check and headers, and the three sets of headers differed.

## Options for the server

| Option | Result |
|---|---|
| Open the player's listener when a stream is announced | Not built: a player must be able to wait for the stream, and the peer would still own a socket |
| Serve `/status` and delete the status file | Not built: `status` of a stopped member needs the file, and a listener failure would hide a running one |
| The peer exposes an `http.Handler`, and `peer/ui` owns the one listener | Chosen |

The player's address must survive a restart, so the page now reuses the player's port. Its token still changes at each
start. The two tokens stay separate: the player's is pasted into other programs, and must not control the member.

Closing the listener used to end waiting playlist requests. Under `pollen start` the listener now outlives each peer, so
`Player.Close` ends them. `pollen watch` reads the address from the status, and no longer probes a port that another
program may have taken.

## Options for misbehaving members

They rewrite messages to partners, origins and coordinators.

| Option | Result |
|---|---|
| Wrap the engine's `trade.Conn` | Reaches partners only; four kinds need the origin's connection |
| Wrap the sockets of `host.Network` | They carry TLS records, and the pacer would charge for dropped blocks |
| An interface for `Endpoint` and `Conn` in every client | A large interface with one implementation in the product |
| A `transport.Sender` that is wrapped once for each connection | Chosen. `Config.WrapSender` remains, and only the test bed sets it |

`deadcode` did not report `Store.Flush`, which only tests called. Counting each name's uses outside tests did.

## Status when nothing can be written

On a full tmpfs a first start can create directories and empty files. So the waiting process holds the status lock, and a
reader takes an empty status file for a full disk. Where not even the directory can be created, `status` checks the free
space itself and names it in its error.
