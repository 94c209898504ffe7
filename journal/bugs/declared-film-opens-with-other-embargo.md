# A film that was declared for one embargo joined another pack's

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A jury's film under embargo 1 was added to the public pack with `--into-embargo 2`. It was encrypted under embargo 1, and everybody could read it at the jury's release.
- **Cause.** Contents kept their embargo in any pack, and that needed no declaration if the pack's pattern was `*` or selected nothing.
- **Fix.** Another pack's embargo is kept unasked only if no declaration names a different one, and the release opens the film for nobody new, or the film is declared public.
- **Test.** `TestCopyDoesNotOpenWithAnotherPacksEmbargoUndeclared`
- **Cost.** None.
