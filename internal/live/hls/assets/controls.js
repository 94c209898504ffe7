// Replaces the browser's controls, whose timeline and keys seek. No event can cancel a seek.

const getElement = (id) => document.getElementById(id);

export function connectControls(video, playback, messageTrack) {
  const [screen, volume, subtitles] = ["screen", "volume", "subtitles"].map(getElement);
  const listSubtitleTracks = () => [...video.textTracks].filter((track) => track !== messageTrack && track.kind !== "metadata");
  const toggleFullscreen = () => document.fullscreenElement ? document.exitFullscreen() : screen.requestFullscreen();
  const renderSubtitles = () => {
    const options = listSubtitleTracks().map(({ label, language, mode }) => new Option(label || language, undefined, false, mode === "showing"));
    subtitles.replaceChildren(new Option("No subtitles"), ...options);
    subtitles.hidden = options.length === 0;
  };

  getElement("pause").addEventListener("click", () => playback.togglePause());
  getElement("fullscreen").addEventListener("click", toggleFullscreen);
  getElement("unmute").addEventListener("click", () => { [video.muted, getElement("unmute").hidden] = [false, true]; });
  volume.addEventListener("input", () => { [video.volume, video.muted] = [volume.valueAsNumber, false]; });
  subtitles.addEventListener("change", () => {
    listSubtitleTracks().forEach((track, index) => { track.mode = index + 1 === subtitles.selectedIndex ? "showing" : "disabled"; });
  });
  video.addEventListener("dblclick", toggleFullscreen);
  video.addEventListener("volumechange", () => { volume.value = video.muted ? 0 : video.volume; });
  ["addtrack", "removetrack", "change"].forEach((name) => video.textTracks.addEventListener(name, renderSubtitles));

  // The context menu can show the browser's controls, and media keys seek unless the page handles them.
  video.addEventListener("contextmenu", (event) => event.preventDefault());
  ["seekto", "seekbackward", "seekforward"].forEach((action) => navigator.mediaSession?.setActionHandler(action, () => {}));
}
