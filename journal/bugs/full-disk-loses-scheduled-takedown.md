# A full disk lost a scheduled takedown

A model that tested takedowns and wrote none of the code found it. The catalog could not be saved, so a later start without a server kept the film.

A new catalog is now saved with the space of the reserve file. Test: `TestNewCatalogIsSavedOnAFullDisk`.
