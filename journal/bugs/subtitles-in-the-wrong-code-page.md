# Subtitles in a Windows code page had wrong letters

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** "wzišć" for "wziąć", and the same in Romanian, Slovenian, Hungarian and Greek.
- **Cause.** The defaults of the HTML standard were taken for Windows code pages. For those languages they are ISO 8859, or Windows-1252.
- **Fix.** A table of the exceptions, by the language's canonical code.
- **Test.** `TestTextInItsLanguagesEncoding`
