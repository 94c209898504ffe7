// Shows each frame before the time at which the schedule says it is due, or not at all. Times are in seconds.

import { START_LEAD } from "./schedule.js";

// Playback with less lead seeks. With the viewer's releaseMargin, by which each stated deadline is early, it exceeds
// TICK_INTERVAL_MS, so that a stall between two checks makes no frame late.
const MIN_LEAD = 0.05;
// Playback with less than the first lead runs faster until it has the second.
const CATCH_UP_START_LEAD = 0.75;
const CATCH_UP_END_LEAD = 1;
// It exceeds 20/19, the pace of a broadcaster that has a backlog.
const CATCH_UP_RATE = 1.08;
// If the last segment arrived with less left to play, as with a short deadline, catching up would only cause a stall.
const MIN_ARRIVAL_MARGIN = 0.4;
// After a gap, a segment with more lead waits for its time.
const MAX_LEAD = START_LEAD + 1;
// The bounds of a segment are known only to within a few frames.
const BOUNDARY_TOLERANCE = 0.1;
// A seek to the exact start of a segment can show the last frame of the previous one.
const SEEK_MARGIN = 0.02;
// A player is replaced once it has failed to show a segment of MIN_DECISIVE_DURATION. A busy computer can cost
// several shorter ones, so for those it must have shown none for PLAYER_TIMEOUT_MS while one was due.
const MIN_DECISIVE_DURATION = 3;
const PLAYER_TIMEOUT_MS = 12_000;
const STALL_BUFFER_LENGTH = 0.5;
const TICK_INTERVAL_MS = 100;
const ATTACH_INTERVAL_MS = 1000;
// A reload waits for the next segment, for as long as the playlist is empty.
const PLAYLIST_POLICY = { default: { maxTimeToFirstByteMs: 110_000, maxLoadTimeMs: 110_000, timeoutRetry: null, errorRetry: null } };
// liveSyncDurationCount exceeds the length of every playlist, so that hls.js passes over no segment.
const PLAYER_CONFIG = { backBufferLength: 30, liveSyncDurationCount: 1000, manifestLoadPolicy: PLAYLIST_POLICY, playlistLoadPolicy: PLAYLIST_POLICY };
const CODEC_ERRORS = [
  Hls.ErrorDetails.BUFFER_ADD_CODEC_ERROR, Hls.ErrorDetails.BUFFER_INCOMPATIBLE_CODECS_ERROR, Hls.ErrorDetails.MANIFEST_INCOMPATIBLE_CODECS_ERROR,
];

const parseNumber = (fragment) => Number(/segments\/(\d+)/.exec(fragment.relurl)?.[1]);

// Where the audio of fMP4 has a gap at a discontinuity, Chromium detects that only after the video's keyframe,
// and drops the video up to the next keyframe. abort() starts a new group of frames before the keyframe.
function resetParserAtDiscontinuities(player) {
  let lastSequence, isResetDue = false;
  player.on(Hls.Events.BUFFER_CREATED, (_, { tracks }) => {
    const buffer = tracks.audiovideo?.buffer;
    if (!buffer) {
      return;
    }
    // hls.js queues its operations, so the buffer is known to be idle only at the append itself.
    buffer.appendBuffer = function (data) {
      if (isResetDue) {
        isResetDue = false;
        try {
          this.abort();
        } catch (error) {
          if (error.name !== "InvalidStateError") {
            throw error; // InvalidStateError means that the MediaSource has ended, and the append reopens it.
          }
        }
      }
      SourceBuffer.prototype.appendBuffer.call(this, data);
    };
  });
  player.on(Hls.Events.FRAG_LOADING, (_, { frag }) => {
    if (frag.type === "main" && frag.sn !== "initSegment") {
      isResetDue ||= lastSequence !== undefined && frag.cc !== lastSequence;
      lastSequence = frag.cc;
    }
  });
}

export class Playback {
  #video;
  #schedule;
  #requestStatus;
  #arrivalMargin = 0; // what was left to play when the last segment was buffered
  #player = null;
  #attachTime = -Infinity;
  #lastLoadable = 0; // the highest segment that the player can still load
  #buffered = []; // the number, start and end of each segment, ascending
  #isWaiting = true; // paused until a segment is buffered and due
  #isReachable = false; // Pollen answered the last poll
  #awaitedNumber = 0; // the segment at which playback last tried to continue
  #stall = null; // the last shown segment, and the time since which a later one has been due
  #hasPlayed = false;
  #hasCodecError = false; // since playback last started

  // requestStatus makes the next call of update come at once.
  constructor(video, schedule, requestStatus) {
    [this.#video, this.#schedule, this.#requestStatus] = [video, schedule, requestStatus];
    video.addEventListener("error", () => this.#discardBuffer());
    video.addEventListener("waiting", () => {
      if (!video.seeking && this.#measureBuffer() < STALL_BUFFER_LENGTH) {
        this.#startWaiting();
      }
    });
    // A background tab delays timers, but not these events.
    for (const name of ["play", "timeupdate"]) {
      video.addEventListener(name, () => this.#followSchedule());
    }
    video.addEventListener("playing", () => { [this.#hasPlayed, this.#hasCodecError] = [true, false]; });
    setInterval(() => this.#followSchedule(), TICK_INTERVAL_MS);
  }

  // playlist is the state of the playlist, or undefined if Pollen does not answer. It was requested requestAge ago.
  update(playlist, requestAge) {
    this.#isReachable = Boolean(playlist);
    if (playlist && !this.#schedule.update(playlist.segments, requestAge)) {
      this.#discardBuffer();
    }
    this.#followSchedule();
  }

  get isPausedByUser() {
    return this.#video.paused && !this.#video.ended && !this.#isWaiting;
  }

  // A video that waits for a segment is paused already, and starts by itself.
  togglePause() {
    if (this.isPausedByUser) {
      this.#startVideo();
    } else {
      this.#video.pause();
    }
  }

  get isUnsupported() {
    return !Hls.isSupported() || this.#hasCodecError && this.#isWaiting;
  }

  get hasSegmentsLeft() {
    return !this.#isWaiting && !this.#video.paused || this.#findNext() !== undefined;
  }

  #findBuffered(number) {
    return this.#buffered.find((segment) => segment.number === number);
  }

  #findNext() {
    return this.#schedule.findNext((number) => {
      const segment = this.#findBuffered(number);
      return segment && segment.end - segment.start;
    });
  }

  #measureBuffer() {
    const { buffered, currentTime } = this.#video;
    return buffered.length > 0 ? buffered.end(buffered.length - 1) - Math.max(currentTime, buffered.start(0)) : 0;
  }

  #followSchedule() {
    this.#recordProgress();
    if (!this.#isWaiting && !this.isPausedByUser && this.#adjustRate()) {
      return;
    }
    // Browsers load no media in a hidden tab that has never played.
    this.#schedule.isBlocked ||= this.isUnsupported || document.hidden && !this.#hasPlayed;
    const next = this.#findNext();
    this.#schedule.skipBefore(next?.number ?? Infinity, this.isPausedByUser);
    if (this.isPausedByUser) {
      return;
    }
    this.#startWaiting();
    // If the awaited segment was skipped, the player's timeline may be broken, as after a gap in the audio.
    const { lastShownNumber } = this.#schedule;
    if (this.#stall?.lastShownNumber !== lastShownNumber || !next?.isDue) {
      this.#stall = next?.isDue && next.number > lastShownNumber ? { lastShownNumber, startTime: performance.now() } : null;
    }
    const isDecisive = next?.duration >= MIN_DECISIVE_DURATION || performance.now() - this.#stall?.startTime > PLAYER_TIMEOUT_MS;
    if (next?.number > this.#awaitedNumber && this.#awaitedNumber > lastShownNumber && isDecisive) {
      this.#stall = null;
      this.#discardBuffer();
    }
    this.#awaitedNumber = next?.number ?? this.#awaitedNumber;
    const segment = next && this.#findBuffered(next.number);
    if (next && !segment) {
      this.#loadSegment(next.number);
    } else if (next?.isDue) {
      this.#video.currentTime = segment.start + Math.max(next.offset, SEEK_MARGIN);
      this.#startVideo();
    }
  }

  #recordProgress() {
    const { played } = this.#video;
    for (const { number, start, end } of this.#buffered) {
      for (let index = 0; index < played.length; index++) {
        const playedEnd = Math.min(end, played.end(index));
        if (playedEnd - Math.max(start, played.start(index)) > Math.min(BOUNDARY_TOLERANCE, (end - start) / 4)) {
          this.#schedule.markShown(number, playedEnd - start);
        }
      }
    }
  }

  // Returns false if the position is too far from the schedule to play on.
  #adjustRate() {
    const { currentTime, ended } = this.#video;
    const segment = this.#buffered.findLast(({ start }) => start < currentTime + BOUNDARY_TOLERANCE);
    if (!segment || ended) {
      return false;
    }
    const lead = this.#schedule.measureLead(segment.number, currentTime - segment.start);
    if (lead >= CATCH_UP_END_LEAD || this.#arrivalMargin < MIN_ARRIVAL_MARGIN) {
      this.#video.playbackRate = 1;
    } else if (lead < CATCH_UP_START_LEAD) {
      this.#video.playbackRate = CATCH_UP_RATE;
    }
    return lead >= MIN_LEAD && (lead <= MAX_LEAD || this.#findBuffered(segment.number - 1) !== undefined);
  }

  #loadSegment(number) {
    if (number > this.#lastLoadable) {
      if (this.#isReachable && Hls.isSupported() && performance.now() - this.#attachTime > ATTACH_INTERVAL_MS) {
        this.#attachPlayer(number);
      }
      return;
    }
    // hls.js loads from the current position on.
    const fragment = this.#player.latestLevelDetails?.fragments.find((listed) => parseNumber(listed) === number);
    if (fragment && this.#video.currentTime < fragment.start - STALL_BUFFER_LENGTH) {
      this.#video.currentTime = fragment.start + BOUNDARY_TOLERANCE;
    }
  }

  #attachPlayer(firstNumber) {
    this.#player?.destroy();
    [this.#player, this.#attachTime, this.#lastLoadable, this.#buffered] = [new Hls(PLAYER_CONFIG), performance.now(), Infinity, []];
    resetParserAtDiscontinuities(this.#player);
    this.#player.on(Hls.Events.ERROR, (_, { fatal, details, error }) => {
      if (fatal || [Hls.ErrorDetails.PLAYLIST_UNCHANGED_ERROR, Hls.ErrorDetails.LEVEL_PARSING_ERROR].includes(details)) {
        this.#lastLoadable = 0; // What is buffered plays on.
      }
      this.#hasCodecError ||= CODEC_ERRORS.includes(details);
      if (details === Hls.ErrorDetails.INTERNAL_EXCEPTION) {
        reportError(error); // hls.js catches what its listeners throw.
      }
    });
    this.#player.on(Hls.Events.LEVEL_UPDATED, (_, { details }) => {
      if (!details.live) {
        this.#lastLoadable = Math.min(this.#lastLoadable, parseNumber(details.fragments.at(-1)));
      }
    });
    this.#player.on(Hls.Events.FRAG_BUFFERED, (_, { frag }) => this.#addBuffered(frag));
    // A player that stops during an append omits that event, although the segment plays.
    this.#player.on(Hls.Events.BUFFER_APPENDED, (_, { frag }) => {
      const { buffered } = this.#video;
      if (buffered.length > 0 && Math.abs(buffered.end(buffered.length - 1) - (frag.minEndPTS ?? frag.end)) < BOUNDARY_TOLERANCE) {
        this.#addBuffered(frag);
      }
    });
    this.#player.loadSource(new URL(`live.m3u8?from=${firstNumber}`, location.href).href);
    this.#player.attachMedia(this.#video);
  }

  #addBuffered(fragment) {
    const number = parseNumber(fragment);
    if (fragment.type !== "main" || Number.isNaN(number)) {
      return;
    }
    const added = { number, start: fragment.maxStartPTS ?? fragment.start, end: fragment.minEndPTS ?? fragment.end };
    if (!this.#findBuffered(number)) {
      this.#arrivalMargin = added.start - this.#video.currentTime;
    }
    if (!this.#schedule.hasSegment(number)) {
      this.#requestStatus();
    }
    const oldestEnd = this.#video.currentTime - PLAYER_CONFIG.backBufferLength;
    this.#buffered = [...this.#buffered.filter((segment) => segment.number !== number && segment.end > oldestEnd), added].sort((a, b) => a.number - b.number);
    this.#followSchedule();
  }

  #discardBuffer() {
    [this.#lastLoadable, this.#buffered] = [0, []];
    this.#startWaiting();
  }

  #startWaiting() {
    this.#isWaiting = true;
    this.#video.pause();
  }

  // Browsers refuse to start with sound before the first click on a page.
  async #startVideo() {
    this.#isWaiting = false;
    try {
      await this.#video.play();
    } catch (error) {
      if (error.name === "NotAllowedError" && !this.#video.muted) {
        this.#video.muted = true;
        await this.#startVideo();
      } else if (!(error instanceof DOMException)) {
        throw error; // A DOMException means that a pause, a new player or a media error came first.
      }
    }
  }
}
