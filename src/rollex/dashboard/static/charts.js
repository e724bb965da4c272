// Small SVG charts. Strings become text nodes, never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const MARGIN = { left: 40, right: 8, top: 8, bottom: 18 };
const MAX_MARKER_COUNT = 60;

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

// `series` is a list of {label, color, points: [[x, y], ...]}, sorted by x.
export function drawLines(container, series, options) {
  const points = series.flatMap((each) => each.points);
  const frame = createFrame(container, series, points, options);
  for (const { color, points } of series) {
    const attributes = { class: "line", points: frame.project(points) };
    appendShape(frame.svg, "polyline", attributes, color);
    for (const [x, y] of options.hasMarkers && points.length <= MAX_MARKER_COUNT ? points : []) {
      const marker = { class: "solid", cx: frame.scaleX(x), cy: frame.scaleY(y), r: 2.5 };
      appendShape(frame.svg, "circle", marker, color).append(
        createTitle(`${options.formatX(x)}: ${options.formatY(y)}`),
      );
    }
  }
}

// Every series must have the same x values.
export function drawStackedAreas(container, series, options) {
  let lower = series[0].points.map(([x]) => [x, 0]);
  const frame = createFrame(container, series, lower, options);
  for (const { color, points } of series) {
    const upper = points.map(([x, y], index) => [x, lower[index][1] + y]);
    const outline = frame.project([...upper, ...lower.reverse()]);
    appendShape(frame.svg, "polygon", { class: "solid", points: outline, opacity: 0.85 }, color);
    lower = upper;
  }
}

// `bars` is a list of [label, value].
export function drawBars(container, bars, color, options) {
  const points = bars.map(([, value], index) => [index, value]);
  const frame = createFrame(container, [], points, {
    ...options,
    rangeX: [-0.5, bars.length - 0.5],
    ticksX: bars.map((_, index) => index),
    formatX: (index) => bars[index][0],
  });
  const width = Math.min(48, 0.7 * (frame.scaleX(1) - frame.scaleX(0)));
  for (const [index, value] of points) {
    const y = frame.scaleY(value);
    const x = frame.scaleX(index) - width / 2;
    const bar = { class: "solid", x, y, width, height: frame.scaleY(0) - y, rx: 2 };
    appendShape(frame.svg, "rect", bar, color).append(createTitle(options.formatY(value)));
  }
}

// Replaces the container's content by a legend and axes, and returns the axes' scales.
function createFrame(container, series, points, options) {
  const svg = document.createElementNS(SVG_NAMESPACE, "svg");
  const labels = series.map(({ label, color }) => setColor(createElement("span", "", label), color));
  container.replaceChildren(createElement("div", "legend", ...labels), svg);
  const { width, height } = svg.getBoundingClientRect();

  const [minX, maxX] = options.rangeX ?? findRange(points.map(([x]) => x));
  const [minY, maxY] = findRange([0, options.minTopY, ...points.map(([, y]) => y)]);
  const stepY = chooseStep(maxY - minY, options.minStepY ?? 0);
  const [bottom, top] = [Math.floor(minY / stepY) * stepY, Math.ceil(maxY / stepY) * stepY];
  const scaleX = createScale(minX, maxX, MARGIN.left, width - MARGIN.right);
  const scaleY = createScale(bottom, top, height - MARGIN.bottom, MARGIN.top);

  for (const tick of listTicks(bottom, top, stepY)) {
    const y = scaleY(tick);
    appendShape(svg, "line", { class: "grid", x1: scaleX(minX), x2: scaleX(maxX), y1: y, y2: y });
    const position = { x: MARGIN.left - 6, y: y + 4, "text-anchor": "end" };
    appendShape(svg, "text", position).append(options.formatY(tick));
  }
  for (const tick of options.ticksX ?? listTicks(minX, maxX, chooseStep(maxX - minX, options.minStepX ?? 1))) {
    const position = { x: scaleX(tick), y: height - 2, "text-anchor": "middle" };
    appendShape(svg, "text", position).append(options.formatX(tick));
  }
  const project = (list) => list.map(([x, y]) => `${scaleX(x)},${scaleY(y)}`).join(" ");
  return { svg, scaleX, scaleY, project };
}

function findRange(values) {
  const min = values.length ? Math.min(...values) : 0;
  const max = Math.max(min, ...values);
  return [min, max > min ? max : min + 1];
}

// Returns a round step that divides `span` into at most five parts.
function chooseStep(span, minStep) {
  const magnitude = 10 ** Math.floor(Math.log10(span / 5));
  const factor = [1, 2, 5, 10].find((each) => span / (each * magnitude) <= 5);
  return Math.max(minStep, factor * magnitude);
}

function listTicks(min, max, step) {
  const first = Math.ceil(min / step - 1e-9);
  const length = Math.floor(max / step + 1e-9) - first + 1;
  return Array.from({ length }, (_, index) => (first + index) * step);
}

function createScale(min, max, start, end) {
  return (value) => start + ((value - min) / (max - min)) * (end - start);
}

function appendShape(svg, tag, attributes, color) {
  const shape = document.createElementNS(SVG_NAMESPACE, tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  svg.append(shape);
  return color ? setColor(shape, color) : shape;
}

function createTitle(text) {
  const title = document.createElementNS(SVG_NAMESPACE, "title");
  title.append(text);
  return title;
}

function setColor(element, color) {
  element.style.setProperty("--color", `var(--${color})`);
  return element;
}
