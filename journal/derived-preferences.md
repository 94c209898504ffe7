# Preferences and space of an edition

**Problem.** A small film's preference follows from its original, but was stored as a rule of the member. Three bugs came from that: it was never undone, a correction inherited it, and Remove of an original deleted the only playable form. A fourth came from admitting the edition by the space of one pack.

| Option for the preferences | Result |
|---|---|
| Mark derived rules in `selection.json` | Rejected: inheritance, the merging of rules and the withdrawn rules would each need an exception |
| Keep them only in memory | Rejected: a start would fetch replaced films until the full pack is open, and a suspended edition has no originals to derive from |
| A separate list by path | Rejected: after two films exchange names, a removal would hit a finished one |
| A separate list by path and digest | Chosen. It is recomputed at each change, and applied after the member's rules like the takedowns |

| Option for the space | Result |
|---|---|
| Only admit by all packs | Leaves a member paused for good if a pack is published or grows later. A simulated member showed that |
| Count every small film as reclaimable | Rejected: a falling reserve would delete a late member's only films before any pack waits |
| Let the full pack start, since each film frees a small one | Rejected: pieces arrive for many films at once, so the disk can fill before one is finished |
| A limit on the edition, enforced by deletion only while a pack is paused | Chosen. The limit is the spare space plus what the edition holds, which no download or deletion changes, so nothing oscillates |

The first limit summed file sizes, and left a simulated member paused for 3 kB: the edition's held bytes also count its table and padding. It now counts pieces.
