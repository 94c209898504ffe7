// Knows when each released segment is due on the screen, and which ones were shown. Times are in seconds.
// A frame is due by the deadline of its segment plus its offset, and its lead is the time left until then.

// Playback starts with this lead, if the segment has arrived by then.
export const START_LEAD = 1.5;
// After an interruption, playback continues where it stopped if that has the first lead, and otherwise skips to the second.
const MIN_RESUME_LEAD = 0.15;
const SKIP_LEAD = 0.5;
// Playback does not resume for a shorter remainder of a segment.
const MIN_REMAINDER = 0.5;
// A larger gain of the wall clock on performance.now() is a suspend.
const MIN_CLOCK_GAIN = 1;
const MAX_SEGMENT_COUNT = 64;
const PROGRESS_KEY = "pollen-progress";

// The page may play ahead of the schedule, so a reloaded one needs the end of what was shown.
// A browser can deny access to its storage.
function loadProgress() {
  try {
    return JSON.parse(localStorage.getItem(PROGRESS_KEY));
  } catch {
    return null;
  }
}

function saveProgress(progress) {
  try {
    localStorage.setItem(PROGRESS_KEY, JSON.stringify(progress));
  } catch {
    // A reloaded page then continues by the schedule.
  }
}

export class Schedule {
  // The ranges of segments that were not shown and that Pollen has yet to be told of.
  skips = [];
  // The browser prevents playback. As in a pause, skips then do not count as missed. markShown resets it.
  isBlocked = false;
  #segments = []; // ascending
  #firstOwed = null; // earlier segments were due before the page opened; null before the first update
  #lastSettled = 0; // the highest number that was shown or skipped
  #progress = { number: 0, offset: 0 }; // the end of what was shown
  #clockOffset = Date.now() - performance.now();
  #suspendedTime = 0;

  constructor() {
    addEventListener("pagehide", () => this.#progress.number > 0 && saveProgress(this.#progress));
  }

  // performance.now() stops during a suspend on some systems.
  #readClock() {
    const clockOffset = Date.now() - performance.now();
    const gain = (clockOffset - this.#clockOffset) / 1000;
    this.#clockOffset = clockOffset;
    this.#suspendedTime += gain > MIN_CLOCK_GAIN ? gain : 0;
    return performance.now() / 1000 + this.#suspendedTime;
  }

  // Returns false if released belongs to an unrelated stream, whose numbers are lower. Pollen was asked for it requestAge ago.
  update(released, requestAge) {
    const isRelated = !(released.at(-1)?.number < this.#segments.at(-1)?.number);
    if (!isRelated) {
      [this.#segments, this.#firstOwed, this.#lastSettled, this.#progress] = [[], null, 0, { number: 0, offset: 0 }];
    }
    const now = this.#readClock();
    // Segments of an earlier process may still be buffered.
    const earlier = this.#segments.filter(({ number }) => !(number >= released[0]?.number)).map((segment) => ({ ...segment, isListed: false }));
    const current = released.map(({ number, start_delay_seconds: delay, duration_seconds: duration, listed: isListed }) => {
      // delay was measured between the request and now. The earliest deadline holds, unless a quicker response has excluded it.
      const known = this.#findSegment(number)?.deadline ?? -Infinity, earliest = now - requestAge + delay;
      return { number, deadline: known > now + delay ? earliest : Math.max(known, earliest), duration, isListed };
    });
    this.#segments = [...earlier, ...current].slice(-MAX_SEGMENT_COUNT);
    if (this.#firstOwed === null) {
      this.#firstOwed = 1 + (current.findLast(({ deadline }) => deadline < now)?.number ?? 0);
      const progress = loadProgress();
      if (this.#findSegment(progress?.number)) {
        [this.#progress, this.#lastSettled] = [progress, progress.number];
      }
    }
    return isRelated;
  }

  get lastShownNumber() {
    return this.#progress.number;
  }

  hasSegment(number) {
    return this.#findSegment(number) !== undefined;
  }

  #findSegment(number) {
    return this.#segments.find((segment) => segment.number === number);
  }

  // Returns the lead of offset in the segment, or START_LEAD for a segment that is newer than the last update.
  measureLead(number, offset) {
    const segment = this.#findSegment(number);
    if (!segment) {
      return number < this.#segments[0]?.number ? -Infinity : START_LEAD;
    }
    return segment.deadline + offset - this.#readClock();
  }

  // Returns the number, duration and offset of the segment at which playback continues, if any segment is left.
  // measureBuffered(number) is the buffered length of a segment, or undefined.
  findNext(measureBuffered) {
    for (const { number, duration, isListed } of this.#segments) {
      const isStarted = number === this.#progress.number;
      const shownLength = isStarted ? this.#progress.offset : 0;
      const lead = this.measureLead(number, shownLength);
      const offset = shownLength + (lead < MIN_RESUME_LEAD ? SKIP_LEAD - lead : 0);
      const length = measureBuffered(number) ?? (isListed ? duration : 0);
      if ((number > this.#lastSettled || isStarted) && length - offset > Math.min(MIN_REMAINDER, duration / 2)) {
        return { number, offset, duration, isDue: lead <= START_LEAD };
      }
    }
    return undefined;
  }

  markShown(number, offset) {
    if (number > this.#progress.number || number === this.#progress.number && offset > this.#progress.offset) {
      this.skipBefore(number, false);
      [this.#progress, this.#lastSettled, this.isBlocked] = [{ number, offset }, Math.max(number, this.#lastSettled), false];
    }
  }

  // Gives up every segment below number that was not shown. With isPaused they do not count as missed.
  skipBefore(number, isPaused) {
    const last = Number.isFinite(number) ? number - 1 : this.#segments.at(-1)?.number;
    if (last > this.#lastSettled) {
      const first = Math.max(this.#lastSettled + 1, this.#firstOwed);
      this.#lastSettled = last;
      if (first <= last && !isPaused && !this.isBlocked) {
        this.skips.push({ first, last });
      }
    }
  }
}
