# A server confirmed a hold that it could not save

A model that tested recovery and wrote none of the code found it. The film opened when that server restarted after the cancelled time.

The answer preceded the write. A server now saves a catalog that its directory lacks before it answers, and states a failure, which the command counts as no confirmation. That costs one sync for each such catalog. Test: `TestServerConfirmsOnlyACatalogThatItHasSaved`.
