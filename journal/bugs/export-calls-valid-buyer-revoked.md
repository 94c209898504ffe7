# A list called a buyer revoked whose second device was valid

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Her first device was revoked by its number. `invite` left her out of the mail merge, and advised `replace --readmit`, which revoked her working device.
- **Cause.** A row was matched only with the label of the first device.
- **Fix.** It gets the first valid device of its address.
- **Test.** `TestListedBuyerWhoseFirstDeviceIsRevokedGetsTheValidOne`
- **Cost.** None.
