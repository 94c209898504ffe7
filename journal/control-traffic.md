# What a member costs its coordinator

## Problem

A member of `homes-100` cost its coordinator 125 kB in under half an hour. Half a copy of the pack, the allowance for a whole
festival, is 200 kB for each of 120,000 members.

## Measurements

Two costs of a small swarm do not exist at the festival's size:

- Ledger positions may take a fixed share of the budget. With 100 invitations a member may send one every 80 ms, so about one
  for each swap, and 1,831 acknowledgements of 66 bytes are 121 kB. With 120,000, only reports carry them.
- The servers exchange catalogs every 5 s. That is about 0.9 kB/s, whatever the number of members.

So `homes-100` was run with a coordinator that counted its messages and computed the position interval for 120,000 invitations.
Links had a quarter of their rates, and the pack was 200 MB in pieces of 64 KiB. One run, on overloaded cores; the median member
took 45 minutes.

| For each member | Real processes | Simulated |
|---|---|---|
| Bytes on the wire | 75 kB; about 46 kB without the servers' exchanges | 53 kB, without signals |
| Reports; requests for candidates | 133; 20 | |
| Signals, of about 200 bytes with their acknowledgement | 54 | 48 partners |

The simulator is therefore close, and omits about one signal for each partner. For the 36 hours of `households` with 1,500
members it gives 96 kB and 71 partners, so **about 110 kB** with signals. A complete member that stays online adds 1 kB an hour,
by calculation. Nothing was changed.

## The real code in virtual time

`TestControlTraffic` runs 20 members with 120,000 invitations. Their links have 2.6 to 5.1 Mbit/s, so that handshakes and punches take their usual
time, and each limits its upload to a twentieth of that, so that the pack fits in memory. Members stay online for a quarter longer than the job.

| Job of the slowest uplink | Mean for each member | Highest |
|---|---|---|
| 1 hour, seed 1 | 40 kB | 55 kB |
| 3 hours, seeds 1-3 | 70, 51 and 65 kB | 112 kB |
| 6 hours, seed 2 | 79 kB | 171 kB |

Seed 2 grew by 9 kB for each further hour. In mid-job most messages are reports, which cost an acknowledgement. By extrapolation the mean
exceeds 200 kB in a job of about 19 hours, and single members do so much sooner. No job of 36 hours was run this way.

## What failed

The first attempt in `systemsim` slowed the links themselves, to between 2 and 14 kB/s. At those rates connections kept failing, and a member
sent 40 signals a minute, or 230 bytes a second of the coordinator's egress. That measures no real home, but it shows that only
the limit of 16 messages a second bounds what a member whose punches all fail can cost. A lower limit on relayed signals was
not tried.
