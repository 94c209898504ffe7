# After a release, every member could read the pattern of a group's embargo

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A member outside the jury had, in its own state directory, the sealed pattern and the key that opens it. They gave the title of the jury's film.
- **Cause.** The pattern was sealed with the embargo's key, and every member gets both.
- **Fix.** It is sealed with a key that is derived from the operator's, and never released. Former patterns are still read. They are not sealed again, because members already have them.
- **Test.** `TestEmbargosKeyDoesNotOpenItsPattern`
- **Cost.** 0.5.0 cannot publish in a directory with a new embargo. Without the operator key, `pollen release` lists exposed files only by their contents.
