# A smaller correction stopped the servers before its files were copied

A model that tested the operator's tools and wrote none of the code found it. A budget in copies falls with the size, and a fix had made commands deliver every lower budget, together with the new version.

A command that adds a version now delivers its catalog only for a lower total. A budget that it lowers applies when the directory is copied. Test: `TestSmallerCorrectionIsNotDeliveredBeforeItsFiles`.
