# The live page's messages ran ahead of the picture

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** "Interrupted" stood for 7 s over a playing picture, then "starts in a few seconds" over a frozen one, below the fold. "Has not started" appeared over the end of the previous stream.
- **Cause.** The status describes the release, and the picture follows a deadline later.
- **Fix.** A moving picture is live. The message of a still one lies over it, and says "resumes" within a stream.
- **Test.** `TestPageMessagesFollowThePicture`, in Chromium.
- **Cost.** A fault is named up to a deadline later.
