# Matched rescue

## Problem

Members with too few partners missed the deadline while the origin used a tenth of its budget: 21-26% of `cgnat-200`, and 82% of those without UDP in
`regional-800`. A free rider makes the same claims, and [an earlier attempt](bug-stranded-while-origin-idles.md) that trusted partners' reports gave it the pack.

## Evidence

A member uploads a byte to the origin for each byte that it gets. The origin counts that itself, so no report, ticket or second server is involved.
