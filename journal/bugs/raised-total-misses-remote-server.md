# A raised total never reached a server on another machine

Found with real processes on loopback: two servers spent a total of 30 MB, and `apply` in a separate directory raised it to 300 MB. The command succeeded, and the servers stayed stopped, also after a restart.
A stopped server drops every connection, polls nothing, and no longer gets its directory by `rsync`. Every test of a raise had the server read the operator's own directory.

| Option | Result |
|---|---|
| Accept connections while stopped | Each member's attempt costs a handshake, without bound, beyond the total |
| Poll the bucket slowly | Most operators have none |
| Copy `log` by hand | A server with only its keys was to need no copy |
| **Send the catalog to the UDP port that the server holds** (chosen) | Ingress only. The catalog is signed, so the sender needs no trust |

A catalog has up to 60 KiB, so it goes in datagrams of 1,100 bytes, three times. The server follows it as it follows any higher catalog, listens again, and gets the log from the same command.
In the same run both servers then resumed, and a waiting member completed. A network that blocks UDP to the server blocks this too; the runbook requires that port.

Test: `TestRaisedTotalReachesAStoppedServerThatHasOnlyKeys`.
