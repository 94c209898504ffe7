# A logo in an embargoed pack blocked a public one

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** A public pack had the same logo as a pack under `--embargo "*"`. Renaming or restoring it was refused, and so was any publication if the table had no digests.
- **Cause.** The file followed its contents into the other pack's embargo, which then refused to hide what members had.
- **Fix.** Contents that a pack has had in the clear follow no copy in another. In a table without digests an equal size keeps the file clear, and it is a possible escape unless its pieces are unchanged.
- **Test.** `TestPublicFileStaysClearIfAnEmbargoHasACopy`
