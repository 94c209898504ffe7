# Only one version of a film had its subtitles

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Of `Reed.mkv` and `Reed.mp4` one had `Reed.en.srt`, and of two resolutions neither.
- **Cause.** The index kept one video for each stem, and unclaimed tracks went only to a lone video.
- **Fix.** A track goes to every video of its stem, or else to every version, up to 16.
- **Test.** `TestFindFilms`, "two containers" and "tracks of versions"
