# A total that was signed during an upgrade forgot the first release's count

A model that tested the operator's tools and wrote none of the code found it. 144% of it was sent.

The count in the dashboard's file was adopted only by a new account, and `apply` had prepared one. A prepared account is now marked as unused until a server opens it. Test: `TestPreparedAccountAdoptsTheCountOfTheFirstReleaseOnce`.
