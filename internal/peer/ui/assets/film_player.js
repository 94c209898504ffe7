// Plays one film in a video element, with its subtitles, and resumes it after a restart of Pollen.

import { createElement, fetchJSON } from "./page.js";
import { loadSubtitleChoice, savePosition, saveSubtitleChoice } from "./positions.js";

// A film that fails this often without advancing is damaged or unsupported, and Pollen's absence is not the cause.
const maxFailureCount = 2;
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
  #id;
  #source;
  #failure = { count: 0, position: 0 };
  #listedSubtitles;
  #isPausedByMember = false;

  // showError takes a text, and whether another player may help.
  constructor(video, menu, showError) {
    [this.#video, this.#menu, this.#showError] = [video, menu, showError];
    video.addEventListener("timeupdate", () => this.#recordPosition());
    for (const type of ["play", "pause"]) video.addEventListener(type, () => { this.#isPausedByMember = video.paused && !video.error; });
    video.addEventListener("loadedmetadata", () => {
      video.currentTime = this.position;
      if (video.videoWidth === 0) this.#fail("This browser plays only the sound of this film.");
    });
    // The browser's own controls have a menu too.
    video.textTracks.addEventListener("change", () => {
      if (this.isActive) menu.selectedIndex = this.#listTracks().findIndex(({ track }) => track.mode === "showing") + 1;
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
    savePosition(this.#id, this.position, this.#video.duration);
  }

  #fail(text) {
    this.stop();
    this.#showError(`${text} Open it in another player.`, true);
  }

  #showSelectedTrack() {
    this.#listTracks().forEach(({ track }, index) => { track.mode = this.isActive && index + 1 === this.#menu.selectedIndex ? "showing" : "disabled"; });
  }

  #createTrack(subtitle, baseURL) {
    const track = createElement("track", { kind: "subtitles", src: baseURL + subtitle.url, srclang: subtitle.language, label: describeTrack(subtitle) });
    // The element does not tell why it failed.
    track.addEventListener("error", () => fetchJSON(track.src).catch(({ status, message }) => status && this.#showError(message)));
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

  start({ id, video_url }, baseURL, seconds) {
    [this.#id, this.#source, this.position, this.#failure] = [id, baseURL + video_url, seconds, { count: 0, position: seconds }];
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
    if (document.fullscreenElement) document.exitFullscreen();
    this.#showSelectedTrack();
    this.#video.hidden = true;
    this.#video.removeAttribute("src");
    this.#video.load();
  }
}
