# Playing a film while it downloads

The policies are in commit 92e5ca45, where environment variables select each rule and `TestViewingComparison` measures it.
