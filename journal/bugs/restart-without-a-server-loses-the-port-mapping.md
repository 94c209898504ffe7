# Members that restarted during a server's outage lost their port mappings

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Three members behind routers that change ports made no swap in 60 s.
- **Cause.** A member deletes its mapping at exit, and asked for another only after a coordinator or a stand-in had answered. Every possible stand-in had lost its own.
- **Fix.** One function stores any route that no coordinator has tested, and requests the mapping that the route needs.
- **Test.** `TestRestoredRouteThatWasMappedRequestsItsMapping`
