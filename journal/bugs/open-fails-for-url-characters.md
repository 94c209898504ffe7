# Open failed for a path with `#` or `%`

- **Found by** a model that tested the member's page and wrote none of the code.
- **Cause.** The library made a URL of the path without escaping it.
- **Fix.** The opener gets the absolute path.
- **Test.** `TestOpenPassesAPathWithURLCharactersUnchanged`, `TestPageOpensFilesWithURLCharacters`
