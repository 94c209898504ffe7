# A donor spends an earlier pack's unused cap on a later pack

- **Found by** a model that tested the core under load and wrote none of the code.
- **Symptom.** Members finished a 24 MB pack without uneven swaps. At `uneven_swaps_percent = 1`, they then gave 65,536 to 131,072 bytes extra of a 4 MB pack,
  instead of at most 40,000. 9608cf5 does the same.
- **Cause.** The ledger has one sum of donations, so `computeCapBytes` adds the caps of all earlier packs. The sum stays within the percentage of all the member's packs.
- **State.** Open, and no fix has been tried. It needs a durable sum for each pack. `TestKnownIssueDonorSpendsTheUnusedCapOfAnEarlierPack` shows it.
