# The first origin spent what the second had already sent

A model that tested the operator's tools and wrote none of the code found it. After an upgrade from e5322c3 the first origin started 15 s before the second, and together they exceeded the total.

The cause, fix and test are those of [the forgotten count](upgrade-forgets-second-origin-count.md).
