# DLNA answers had the entities for which Samsung televisions are reported to list nothing

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** `&#34;` around every attribute. No television was available; the reports are those of two other servers' users.
- **Cause.** `encoding/xml` writes numeric entities.
- **Fix.** One function marshals every answer, and names both entities.
- **Test.** `TestAnswersHaveNoNumericEntityForAQuotationMark`
