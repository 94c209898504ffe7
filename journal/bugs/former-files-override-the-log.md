# Files that 0.4.0 had needed overrode the log for good

A model that tested 0.5.0 and wrote none of the code found it. A broadcaster dialled a former address, a server never found a new pack's files, and `status` showed the day of the upgrade.

**Cause:** `keys/catalog` was read only without another catalog, any `pollen.toml` preceded the log's text, and `status` asked no server and read no saved copy.

**Fix:** the newer catalog counts, and `status` reconciles like every command. Beside a catalog from before the log, the log's settings count; the old file only supplies a `source_directory` where the log names none that exists. Ignoring the file wholly would break a server whose copy had been edited for it.

**Test:** `TestFormerCopyOnAnotherMachineNeverOverridesTheLog`.

**Cost:** None.
