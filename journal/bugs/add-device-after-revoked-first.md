# `add-device` called an address revoked

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** With only its first device revoked, an address could get no other. The suggested `replace --readmit` revoked the working device.
- **Cause.** Only the first device was looked up.
- **Fix.** The first valid device stands for the address.
- **Test.** `TestAddressWithARevokedFirstDeviceGetsAnother`
