# An earlier takedown deleted what a later correction replaced

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A member was off during a takedown and a later correction. The replaced film was absent for the whole download, and a withdrawn one was fetched again.
- **Cause.** The member recorded the versions at the takedown's arrival, so the later correction counted as earlier.
- **Fix.** A takedown signs the versions of all packs, and each publication before its time updates them. One number would not do: versions are common to all packs, so a lower one need not have been replaced. Without the field, or with `MayLackFiles`, the member acts as before.
- **Test.** `TestEarlierTakedownEndsNoLaterRetention`
- **Cost.** An optional field of the catalog, of 1 to 3 bytes for each pack and takedown.
