# A member with a full copy fetches many pieces on a slow disk

The check "full copy is imported" of `scripts/exercise.py` failed in some runs on a loaded machine. Its traces show why: during an import, a member requests nothing but [answers requests](../docs/design/storage.md#existing-files), and gets a piece for each. The count therefore follows the duration of the import, which syncs between batches.

Real processes, one run each with seeds 9401, 9303 and 9501:

| Work directory | Import | Pieces fetched, of 1,162, 892 and 772 |
|---|---|---|
| A disk that other tests were using | 1.1, 63 and 0.3 s | 62, 483 and 19 |
| tmpfs | 0.25, 0.07 and 0.05 s | 8, 2 and 3 |

Of those 483, 464 arrived during the import, and 4 came from the origin. The behaviour stays, because partners get a piece for each one that they send. The check stays too, and needs a disk that is not saturated.

The same runs showed that "named file is whole" rejected the edited name of [a kept import](bugs/withdrawal-deletes-own-copy.md). It now requires that file to have published contents of its former path.
