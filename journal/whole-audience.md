# The operator's steps with the whole audience connected

The [script](../docs/testing/audience.md) connects 120,000 emulated members to real servers.
