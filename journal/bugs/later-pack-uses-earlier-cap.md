# A donor spent an earlier pack's unused cap on a later pack

- **Found by** a model that tested the core under load and wrote none of the code.
- **Symptom.** Members finished a 24 MB pack without uneven swaps. At `uneven_swaps_percent = 1`, they then gave 65,536 to 131,072 bytes extra of a 4 MB pack,
  instead of at most 40,000. 9608cf5 does the same.
- **Cause.** The ledger had one sum of donations, so the cap included those of all earlier packs. The audit checked only that sum.
- **Fix.** A donor's record names the pack, and both the cap and the audit apply to each pack. A `Handshake` omits that field, so older partners still read it.
- **A second cause,** found by reading. An unconfirmed inbound session subtracted a withdrawn offer from the sum while the ledger kept it, so each such connection freed two more pieces.
- **Result.** Nine real donors gave 32,768 to 131,072 bytes of the later pack before the fix, and at most 32,768 with it.
- **Cost.** Donations of an earlier release name no pack, and count against all. An earlier release cannot read a donor's record.
- **Tests.** `TestEachPackHasItsOwnDonationCap`, `TestDonationCountsAgainstItsOwnPackUnlessThatIsUnknown`, `TestUnconfirmedSessionsFreeNoDonationRoom`
