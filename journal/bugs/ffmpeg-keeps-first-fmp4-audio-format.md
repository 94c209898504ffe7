# ffmpeg played fMP4 at the wrong pitch after the audio format changed

- **Found by** a model that tested the clients and wrote none of the code.
- **Symptom.** After the encoder restarted with 44.1 instead of 48 kHz, ffmpeg decoded a tone of 440 Hz as 479 Hz.
- **Cause.** ffmpeg ignores every `moov` box but the first. Only a change of the container stopped it.
- **Fix.** The `container` parameter of its playlist includes a checksum of the AAC formats, so it gets `410 Gone` at a change. A reopened ffmpeg is offered no segment from before the change.
- **Cost.** ffmpeg stops and must be opened again, also at a switch between renditions whose audio formats differ, and once if Pollen is upgraded while it plays fMP4. Continuing would need a conversion of the audio.
- **Test.** `TestFFmpegMustBeReopenedAfterAChangeOfTheAudioFormat`
