# The Windows registry changed the types of the page's files

A model that compared 0.5.0 with public documentation, and wrote none of the code, found it. Where it maps `.css` to `application/x-css`, browsers refuse the stylesheets.

**Cause:** `http.FileServerFS` asks package `mime`, which reads the registry.

**Fix:** a fixed table, for every page.

**Test:** `TestAssetTypesIgnoreThoseOfTheSystem`.

**Cost:** None.
