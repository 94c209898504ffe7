# The forecast counted padding that is not sent

- **Found by** the model that [left the padding off the wire](../omitted-padding.md).
- **Symptom.** For a published pack, `pollen forecast` assumed 1.5 to 6% more transfer than members make.
- **Cause.** It took the header's size, which includes the padding.
- **Fix.** It leaves out 73% of the padding in the file table. The real runs on that page omitted 72 to 76%, and the calculation for long sessions gives 84 to 88%, so the forecast stays on the cautious side. Limits in copies, and the copies that it prints, still refer to the whole size.
- **Test.** `TestForecastLeavesOutThePaddingThatIsNotSent`
- **Cost.** The command decodes each pack's file table. While most members run 0.5.0, which sends the padding, the forecast is that much too hopeful.
