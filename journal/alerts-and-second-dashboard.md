# Alerts, and a dashboard on any coordinator

## The problem

`pollen_alerts` stayed 0 while the page said "behind", and while most members had stalled. Nothing told an operator who was not looking. The dashboard also assumed that
its process ran the first origin and the first coordinator: a second `serve` showed the first coordinator's address as its own, and scaled its figures by the first origin's share.

## Alerts

| Question | Options | Choice |
|---|---|---|
| What is a mass stall? | A share of the incomplete members; a share of the online ones | A quarter of the online members, and at least two. By the first rule the last three stragglers of 120,000 would be a mass. Members that paused are left out, since nothing is broken |
| Which pack? | The one that the page shows; all | Every pack whose deadline is ahead. Day 3 can be behind while Day 2 is due and on track |
| When is a message sent? | For each change of text; for each change of a typed key; for each change of the text without its numbers | The last. Texts carry counts, so the first would send a message every 5 s. Alerts arrive from other servers as text, so typed keys would need a wire format |
| Short faults | Send at once; require the same list twice; require each alert twice | Each alert twice, to start and to end. With the same list, one flapping alert would hold back all others |

A message has every current alert, and not a difference, so a lost or repeated one does no harm, and no state is stored. The cost: an alert that ends during a restart gets no "resolved".
Two servers with a webhook send each alert twice. That is wanted: the server that is lost cannot report itself.

## The dashboard

Every coordinator could already subscribe to the others' reports, so `pollen coordinator` only lacked the flags. It is off there by default, because each dashboard costs every other coordinator one stream of reports.
An origin alone has no reports and no identity with which to subscribe; `serve` on that machine has both.

A second dashboard never knows that it has seen everything from the start, so it answers "unknown" more often. In 120 simulated histories with faults, a lone coordinator's dashboard gave 373 on time, 267 late and 115 unknown, none of them wrong.
