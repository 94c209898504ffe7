// Plays the viewer's playlist just far enough behind its end not to run out of segments.

// A buffer that exceeds the required one by this many seconds is shortened by playing faster, or by seeking.
const CATCH_UP_SECONDS = 1;
const SEEK_SECONDS = 6;
const CATCH_UP_RATE = 1.04;
// A reload waits for the next segment, for as long as the playlist is empty.
const PLAYLIST_POLICY = { default: { maxTimeToFirstByteMs: 110_000, maxLoadTimeMs: 110_000, timeoutRetry: null, errorRetry: null } };

export class Playback {
  #video;
  #player = null;
  #formatId = null; // of the playlist that was attached last
  #isAttached = false;
  #isFilling = false; // paused until the buffer is long enough

  constructor(video) {
    this.#video = video;
    video.addEventListener("error", () => { this.#isAttached = false; });
    video.addEventListener("waiting", () => {
      if (this.#player && !video.seeking && this.#measureBuffer() < 0.5) {
        this.#isFilling = true;
        video.pause();
      }
    });
  }

  // playlist is the state of the playlist, or undefined if Pollen does not answer.
  update(playlist) {
    if (playlist?.has_segments && (playlist.format_id !== this.#formatId || !this.#isAttached && !playlist.ended)) {
      this.#attachPlayer(playlist.format_id);
    }
    if (playlist) {
      this.#followDeadlines(playlist);
    }
    this.#isAttached &&= playlist?.ended === false; // What is buffered plays on; a later stream needs a new player.
  }

  get isPausedByUser() {
    return this.#video.paused && this.#isAttached && !this.#isFilling;
  }

  #attachPlayer(formatId) {
    const url = new URL("live.m3u8", location.href).href;
    [this.#formatId, this.#isAttached, this.#isFilling] = [formatId, true, true];
    this.#player?.destroy();
    if (!Hls.isSupported()) {
      this.#video.src = url;
      this.#startVideo();
      return;
    }
    this.#player = new Hls({ backBufferLength: 30, liveSyncDurationCount: 2, manifestLoadPolicy: PLAYLIST_POLICY, playlistLoadPolicy: PLAYLIST_POLICY });
    this.#player.on(Hls.Events.ERROR, (_, error) => {
      this.#isAttached &&= !error.fatal && error.details !== Hls.ErrorDetails.PLAYLIST_UNCHANGED_ERROR;
    });
    this.#player.loadSource(url);
    this.#player.attachMedia(this.#video);
  }

  #measureBuffer() {
    const { buffered, currentTime } = this.#video;
    return buffered.length > 0 ? buffered.end(buffered.length - 1) - Math.max(currentTime, buffered.start(0)) : 0;
  }

  #followDeadlines({ ended, required_buffer_seconds: required }) {
    const buffer = this.#measureBuffer();
    const excess = ended || required === 0 ? 0 : buffer - required;
    if (this.#isFilling && buffer > 0.5 && excess >= 0) {
      this.#startVideo();
    }
    if (excess > SEEK_SECONDS && !this.#video.paused) {
      this.#video.currentTime += excess;
    } else if (excess > CATCH_UP_SECONDS || excess <= 0) {
      this.#video.playbackRate = excess > 0 ? CATCH_UP_RATE : 1;
    }
  }

  // Browsers refuse to start with sound before the first click on a page.
  async #startVideo() {
    this.#isFilling = false;
    try {
      await this.#video.play();
    } catch (error) {
      if (error.name === "NotAllowedError" && !this.#video.muted) {
        this.#video.muted = true;
        await this.#startVideo();
      }
    }
  }
}
