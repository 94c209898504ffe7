# Two packs exceeded the total while both were "on track"

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Cause.** Each pack was compared with the whole budget and the whole rest of the total.
- **Fix.** A pack's first copy follows those of the packs that are due before it, and an alert names a total that the later ones exceed.
- **Test.** `TestPacksShareTheEgressTotal`
