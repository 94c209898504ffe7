// Plays one film in a video element, with its subtitles, and resumes it after a restart of Pollen.

import { createElement } from "./page.js";
import { loadSubtitleChoice, savePosition, saveSubtitleChoice } from "./positions.js";

// A film that fails this often without advancing is damaged or unsupported, and Pollen's absence is not the cause.
const maxFailureCount = 2;
// Subtitles that take longer are missing, and a film that has played this long without sound gets none.
const subtitleDelayMilliseconds = 2000;
const silenceSeconds = 3;
const languageNames = new Intl.DisplayNames(undefined, { type: "language" });

function describeTrack({ language, label, forced, hearing_impaired }) {
  const name = [language && languageNames.of(language), label].filter(Boolean).join(", ") || "Subtitles";
  return name + (forced ? " (forced)" : "") + (hearing_impaired ? " (for the hard of hearing)" : "");
}

export class FilmPlayer {
  isActive = false;
  // In seconds. It outlasts a failure of the video element.
  position = 0;
  #video;
  #menu;
  #showError;
  #showNotice;
  #film;
  #source;
  #subtitleRequest;
  #notices = {};
  #failure = { count: 0, position: 0 };
  #listedSubtitles;
  #isPausedByMember = false;

  // showError takes a text, and whether another player may help. showNotice takes what a playing film lacks.
  constructor(video, menu, showError, showNotice) {
    [this.#video, this.#menu, this.#showError, this.#showNotice] = [video, menu, showError, showNotice];
    video.addEventListener("timeupdate", () => {
      this.#recordPosition();
      this.#checkSound();
    });
    for (const type of ["play", "pause"]) video.addEventListener(type, () => { this.#isPausedByMember = video.paused && !video.error; });
    video.addEventListener("loadedmetadata", () => {
      video.currentTime = this.position;
      if (video.videoWidth === 0) this.#fail("This browser plays only the sound of this film.");
    });
    // The browser's own controls have a menu too.
    video.textTracks.addEventListener("change", () => {
      if (this.isActive) menu.selectedIndex = this.#listTracks().findIndex(({ track }) => track.mode === "showing") + 1;
      this.#loadSelectedTrack();
    });
    menu.addEventListener("change", () => {
      saveSubtitleChoice(menu.value);
      this.#showSelectedTrack();
    });
  }

  #listTracks() {
    return [...this.#video.querySelectorAll("track")];
  }

  #recordPosition() {
    if (!this.isActive || this.#video.readyState === HTMLMediaElement.HAVE_NOTHING) return;
    this.position = this.#video.currentTime;
    savePosition(this.#film, this.position, this.#video.duration);
  }

  #setNotice(name, text) {
    this.#notices[name] = this.isActive ? text : "";
    this.#showNotice(Object.values(this.#notices).join(" ").trim());
  }

  // A browser reports no error for a sound format that it lacks. Chromium and Safari count the decoded bytes, and Firefox has a flag.
  #checkSound() {
    const { played, mozHasAudio, webkitAudioDecodedByteCount } = this.#video;
    const hasPlayed = Array.from({ length: played.length }, (_, index) => played.end(index) - played.start(index)).some((seconds) => seconds > silenceSeconds);
    const isSilent = hasPlayed && (webkitAudioDecodedByteCount === 0 || mozHasAudio === false);
    this.#setNotice("sound", isSilent ? "This browser finds no sound that it can play. Unless the film is silent, open it in another player." : "");
  }

  #fail(text) {
    this.stop();
    this.#showError(`${text} Open it in another player.`, true);
  }

  #showSelectedTrack() {
    this.#listTracks().forEach(({ track }, index) => { track.mode = this.isActive && index + 1 === this.#menu.selectedIndex ? "showing" : "disabled"; });
    this.#loadSelectedTrack();
  }

  // A video element does not play while its track loads, so a track gets its source only once Pollen has the file.
  async #loadSelectedTrack() {
    const track = this.isActive ? this.#listTracks()[this.#menu.selectedIndex - 1] : undefined;
    if (track && track === this.#subtitleRequest?.track) return;
    this.#subtitleRequest?.controller.abort();
    this.#subtitleRequest = undefined;
    if (!track || track.src) return this.#setNotice("subtitles", "");
    const request = this.#subtitleRequest = { track, controller: new AbortController() };
    const timer = setTimeout(() => this.#setNotice("subtitles", "These subtitles have not arrived yet, so the film plays without them."), subtitleDelayMilliseconds);
    const answer = await fetch(track.dataset.source, { signal: request.controller.signal })
      .then(async (response) => ({ status: response.status, text: await response.text() })).catch(() => ({}));
    clearTimeout(timer);
    if (request !== this.#subtitleRequest) return;
    if (!answer.status || answer.status >= 500) return void (this.#subtitleRequest = undefined); // recover asks again.
    this.#setNotice("subtitles", "");
    if (answer.status === 200) track.src = track.dataset.source;
    else this.#showError(answer.text);
  }

  #createTrack(subtitle, baseURL) {
    const track = createElement("track", { kind: "subtitles", srclang: subtitle.language, label: describeTrack(subtitle) });
    track.dataset.source = baseURL + subtitle.url;
    return track;
  }

  // listSubtitles selects the member's last choice, or else the track that its name marks as the default.
  listSubtitles({ subtitles }, baseURL) {
    const listed = JSON.stringify([subtitles, baseURL]);
    if (listed === this.#listedSubtitles) return;
    this.#listedSubtitles = listed;
    const labels = subtitles.map(describeTrack);
    const choice = loadSubtitleChoice();
    const isKnownChoice = choice === "" || labels.includes(choice);
    this.#video.replaceChildren(...subtitles.map((subtitle) => this.#createTrack(subtitle, baseURL)));
    this.#menu.replaceChildren(new Option("No subtitles", ""), ...labels.map((label) => new Option(label)));
    this.#menu.selectedIndex = 1 + (isKnownChoice ? labels.indexOf(choice) : subtitles.findIndex((subtitle) => subtitle.default));
    this.#menu.hidden = subtitles.length === 0;
    this.#showSelectedTrack();
  }

  start(film, baseURL, seconds) {
    [this.#film, this.#source, this.position, this.#failure] = [film, baseURL + film.video_url, seconds, { count: 0, position: seconds }];
    [this.isActive, this.#isPausedByMember] = [true, false];
    this.#load();
    this.#video.scrollIntoView({ block: "nearest" });
  }

  #load() {
    Object.assign(this.#video, { hidden: false, src: this.#source });
    this.#showSelectedTrack();
    // After a refusal the browser's own button starts it, and recover handles any other failure.
    if (!this.#isPausedByMember) this.#video.play().catch(() => {});
  }

  // recover must be called whenever Pollen has answered that the film is available.
  recover() {
    this.#loadSelectedTrack();
    if (!this.isActive || !this.#video.error) return;
    const hasAdvanced = this.position > this.#failure.position + 1;
    this.#failure = { count: hasAdvanced ? 1 : this.#failure.count + 1, position: this.position };
    if (this.#failure.count < maxFailureCount) this.#load();
    else this.#fail("This browser cannot play this film: it lacks the format, or the film is damaged.");
  }

  // stop also discards what the browser has buffered.
  stop() {
    if (!this.isActive) return;
    this.#recordPosition();
    this.isActive = false;
    this.#setNotice("sound", "");
    if (document.fullscreenElement) document.exitFullscreen();
    this.#showSelectedTrack();
    this.#video.hidden = true;
    this.#video.removeAttribute("src");
    this.#video.load();
  }
}
