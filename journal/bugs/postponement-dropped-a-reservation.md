# A postponement dropped a reservation

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A member that was off while the ceremony was postponed, and reached no server for its first 8 s, lost its reservation.
- **Cause.** It judged the reservation by its saved catalog.
- **Fix.** An outdated reservation is deleted only after a server has confirmed the catalog for 5 s. Until then it is inactive.
- **Test.** `TestReservationOutlastsACatalogThatNoServerHasConfirmed`.
- **Cost.** None.
