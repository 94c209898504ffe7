// Draws the dashboard's charts as SVG, in CSS pixels, so that text keeps its size at any width.

import { formatBytes, formatCount } from "./format.js";

const MARGIN = { top: 20, right: 16, bottom: 24, left: 60 };
const PIXELS_PER_TIME_LABEL = 90;
const TIME_STEPS = [10, 30, 60, 120, 300, 900, 1800, 3600, 7200, 21600, 43200, 86400];

// Chart maps data to the plot area of one SVG element.
class Chart {
  constructor(svg, [left, right], maximum, formatValue) {
    const { width, height } = svg.getBoundingClientRect();
    const step = chooseStep(maximum / 4);
    this.svg = svg;
    this.top = Math.max(Math.ceil(maximum / step), 1) * step;
    this.range = [left, Math.max(right, left + 1)];
    this.plotWidth = width - MARGIN.left - MARGIN.right;
    this.scaleX = (x) => MARGIN.left + ((x - left) / (this.range[1] - left)) * this.plotWidth;
    this.scaleY = (y) => height - MARGIN.bottom - (y / this.top) * (height - MARGIN.top - MARGIN.bottom);
    svg.replaceChildren();
    for (let value = 0; value <= this.top; value += step) {
      this.addLine(this.range.map((x) => [x, value]), "grid");
      this.addText(formatValue(value), left, value, { dx: -8, dy: 4, "text-anchor": "end" });
    }
  }

  addShape(name, attributes) {
    const shape = document.createElementNS(this.svg.namespaceURI, name);
    Object.entries(attributes).forEach(([key, value]) => shape.setAttribute(key, value));
    return this.svg.appendChild(shape);
  }

  addText(text, x, y, attributes) {
    this.addShape("text", { x: this.scaleX(x), y: this.scaleY(y), "text-anchor": "middle", ...attributes }).textContent = text;
  }

  addLine(points, className) {
    this.addShape("polyline", { class: className, points: points.map(([x, y]) => `${this.scaleX(x)},${this.scaleY(y)}`).join(" ") });
  }

  addArea(points, className) {
    if (points.length > 0) {
      this.addLine([[points[0][0], 0], ...points, [points.at(-1)[0], 0]], `area ${className}`);
      this.addLine(points, className);
    }
  }

  addTimeAxis() {
    const [start, end] = this.range;
    const minimumStep = ((end - start) * PIXELS_PER_TIME_LABEL) / Math.max(this.plotWidth, 1);
    const step = TIME_STEPS.find((seconds) => seconds >= minimumStep) ?? 86400 * Math.ceil(minimumStep / 86400);
    const offset = -60 * new Date(start * 1000).getTimezoneOffset();
    for (let time = Math.ceil((start + offset) / step) * step - offset; time <= end; time += step) {
      this.addText(new Date(time * 1000).toLocaleString(undefined, chooseTimeFormat(step)), time, 0, { dy: 18 });
    }
  }
}

function chooseTimeFormat(stepSeconds) {
  if (stepSeconds >= 86400) return { month: "short", day: "numeric" };
  if (stepSeconds >= 3600) return { weekday: "short", hour: "numeric" };
  return { timeStyle: stepSeconds < 60 ? "medium" : "short", hourCycle: "h23" };
}

// chooseStep returns the least integer of the form 1, 2, 2.5 or 5 times a power of ten that reaches minimum.
function chooseStep(minimum) {
  const power = 10 ** Math.floor(Math.log10(Math.max(minimum, 1)));
  return [1, 2, 2.5, 5, 10].map((factor) => factor * power).find((step) => step >= minimum && Number.isInteger(step));
}

export function drawCompletion(svg, summary) {
  const toPercent = (curve) => (curve ?? []).map(({ time, value }) => [time, (100 * value) / Math.max(summary.member_count, 1)]);
  const [reported, estimated] = [toPercent(summary.reported_curve), toPercent(summary.forecast_curve)];
  const chart = new Chart(svg, [reported[0][0], [...reported, ...estimated].at(-1)[0]], 100, (value) => `${value}%`);
  const deadline = Date.parse(summary.deadline) / 1000;
  chart.addTimeAxis();
  chart.addArea(reported, "reported");
  chart.addLine(estimated, "estimated");
  chart.addLine([[deadline, 0], [deadline, 100]], "limit");
  chart.addText("Deadline", deadline, 100, { dy: -6, class: "limit", "text-anchor": 2 * deadline > chart.range[0] + chart.range[1] ? "end" : "start" });
}

export function drawHistogram(svg, { histogram }) {
  const chart = new Chart(svg, [0, 100], Math.max(...histogram), formatCount);
  const binWidth = 100 / histogram.length;
  histogram.forEach((count, index) => {
    const [left, right] = [(index + 0.08) * binWidth, (index + 0.92) * binWidth];
    chart.addLine([[left, 0], [left, count], [right, count], [right, 0]], "bin");
  });
  [0, 25, 50, 75, 100].forEach((percent) => chart.addText(`${percent}%`, percent, 0, { dy: 18 }));
}

export function drawEgress(svg, { egress_curve: curve, own_budget_rate: budget, now }) {
  const rates = curve.slice(1).flatMap((point, index) => {
    const rate = Math.max(point.value - curve[index].value, 0) / (point.time - curve[index].time);
    return [[curve[index].time, rate], [point.time, rate]];
  });
  const maximum = Math.max(budget, 1, ...rates.map(([, rate]) => rate));
  const chart = new Chart(svg, [curve[0]?.time ?? now, now], maximum, (value) => `${formatBytes(value)}/s`);
  chart.addTimeAxis();
  chart.addArea(rates, "egress");
  if (budget === 0) return; // This server has no origin.
  chart.addLine(chart.range.map((time) => [time, budget]), "limit");
  chart.addText(`Budget: ${formatBytes(budget)}/s`, chart.range[1], budget, { dy: -6, class: "limit", "text-anchor": "end" });
}
