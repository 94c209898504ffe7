# Members that can use only port 443 stopped trading without a coordinator

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** No swap in 40 s after their partners had restarted, while public members got 250 pieces each.
- **Cause.** Only a registration opened that port, and meeting a stand-in dropped it from the route.
- **Fix.** A moved route keeps the flag, and the listener follows every change of the route.
- **Test.** `TestRouteWithoutACoordinatorKeepsPort443`
