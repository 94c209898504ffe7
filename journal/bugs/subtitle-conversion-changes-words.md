# Subtitles lost, joined and garbled words

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** "Helloworld" from two adjacent tags, `&gt;&gt;` and `\h` as text, a drawing's commands, nothing of `<<Bonjour>>`, and an empty cue after a line of one space. Two testers found it independently.
- **Cause.** `go-astisub` parses every format into a model of styled lines, trims each part and drops what looks like an unknown tag.
- **Fix.** A converter of lines replaces the library. Valid WebVTT is served unchanged. In SubRip only the names of formatting elements make a tag. Correcting the library's input instead would have needed a rule for each loss, and the one that existed had already missed these.
- **Cost.** Colours and positions of SubRip and SubStation files are dropped.
- **Test.** `TestConversionKeepsEveryWord`
