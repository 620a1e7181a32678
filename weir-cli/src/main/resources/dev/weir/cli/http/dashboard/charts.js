// Draws the job graph and the two charts as SVG.
import {createPlaceholder, createSvgElement as createSvg, formatClock, formatCount, formatMillis} from './elements.js';

const CHART_HEIGHT = 190;
const MARGIN = {top: 8, right: 8, bottom: 22, left: 64};
const STAGE = {width: 250, height: 104, columnGap: 84, rowGap: 18, padding: 14, maxNameLength: 26};
const SATURATED_FRACTION = 0.8;
const BACK_PRESSURED_FRACTION = 0.3;
const MAX_BAR_COUNT = 40;
const MIN_OVERDUE_MILLIS = 2000;

/** The consecutive phases of a checkpoint, named as in the status and the metrics. */
export const PHASE_NAMES = ['start_delay', 'alignment', 'pause', 'upload', 'save', 'publish'];

/** Records flow from left to right, or from top to bottom if that does not fit into availableWidth. */
export function drawGraph(stages, availableWidth) {
  if (stages.length === 0) return createPlaceholder('No task is running.');
  const horizontal = drawStages(stages, false);
  return Number(horizontal.getAttribute('width')) <= availableWidth ? horizontal : drawStages(stages, true);
}

function drawStages(stages, isVertical) {
  // Stages arrive in topological order. Each is drawn one column after its last input.
  const positions = new Map();
  const rowCounts = [];
  for (const stage of stages) {
    const column = Math.max(-1, ...stage.input_stages.map(name => positions.get(name).column)) + 1;
    const row = rowCounts[column] ?? 0;
    rowCounts[column] = row + 1;
    const [x, y] = isVertical
      ? [row * (STAGE.width + STAGE.rowGap), column * (STAGE.height + 2 * STAGE.rowGap)]
      : [column * (STAGE.width + STAGE.columnGap), row * (STAGE.height + STAGE.rowGap)];
    positions.set(stage.name, {stage, column, x: x + 1, y: y + 1});
  }
  const all = [...positions.values()];
  const width = Math.max(...all.map(position => position.x)) + STAGE.width + 1;
  const height = Math.max(...all.map(position => position.y)) + STAGE.height + 1;
  const edges = all.flatMap(target => target.stage.input_stages.map(name => drawEdge(positions.get(name), target, isVertical)));
  return createSvg('svg', {width, height, role: 'img', 'aria-label': 'Job graph'}, ...edges, ...all.map(drawStage));
}

function drawEdge(source, target, isVertical) {
  const [x1, y1, x2, y2] = isVertical
    ? [source.x + STAGE.width / 2, source.y + STAGE.height, target.x + STAGE.width / 2, target.y - 3]
    : [source.x + STAGE.width, source.y + STAGE.height / 2, target.x - 3, target.y + STAGE.height / 2];
  const [middleX, middleY] = [(x1 + x2) / 2, (y1 + y2) / 2];
  const isBackPressured = source.stage.back_pressured_fraction >= BACK_PRESSURED_FRACTION;
  return createSvg('path', {
    class: isBackPressured ? 'edge back-pressured' : 'edge',
    d: isVertical
      ? `M${x1} ${y1}C${x1} ${middleY} ${x2} ${middleY} ${x2} ${y2}m-6 -8l6 8l6 -8`
      : `M${x1} ${y1}C${middleX} ${y1} ${middleX} ${y2} ${x2} ${y2}m-8 -6l8 6l-8 6`,
  });
}

function drawStage({stage, x, y}) {
  const innerWidth = STAGE.width - 2 * STAGE.padding;
  const drawMeter = (top, className, label, fraction) => [
    createSvg('text', {x: STAGE.padding, y: top}, label),
    createSvg('text', {x: STAGE.width - STAGE.padding, y: top, 'text-anchor': 'end'}, `${Math.round(100 * fraction)}%`),
    createSvg('rect', {class: 'track', x: STAGE.padding, y: top + 5, width: innerWidth, height: 5, rx: 2.5}),
    createSvg('rect', {class: className, x: STAGE.padding, y: top + 5, width: innerWidth * Math.min(1, fraction), height: 5, rx: 2.5}),
  ];
  const rate = `${formatCount(stage.records_per_second)}/s`;
  const maxLength = STAGE.maxNameLength - rate.length;
  const name = stage.name.length > maxLength ? `${stage.name.slice(0, maxLength - 1)}…` : stage.name;
  const className = stage.busy_fraction >= SATURATED_FRACTION ? 'stage saturated' : 'stage';
  return createSvg('g', {class: className, 'data-stage': stage.name, transform: `translate(${x} ${y})`},
    createSvg('title', {}, stage.hot_key ? `${stage.name}; most records of task ${stage.busiest_task} have the key ${stage.hot_key}` : stage.name),
    createSvg('rect', {class: 'box', width: STAGE.width, height: STAGE.height, rx: 9}),
    createSvg('text', {class: 'name', x: STAGE.padding, y: 25}, name),
    createSvg('text', {class: 'rate', x: STAGE.width - STAGE.padding, y: 25, 'text-anchor': 'end'}, rate),
    ...drawMeter(49, 'busy', `busy (task ${stage.busiest_task})`, stage.busy_fraction),
    ...drawMeter(79, 'pressure', 'back-pressured', stage.back_pressured_fraction));
}

/** Returns an empty chart whose vertical axis covers maxMillis, and that axis's scale. */
function createChart(width, maxMillis, label) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(maxMillis, 4) / 4));
  const step = magnitude * [1, 2, 5, 10].find(factor => 4 * factor * magnitude >= maxMillis);
  const stepCount = Math.max(1, Math.ceil(maxMillis / step));
  const bottom = CHART_HEIGHT - MARGIN.bottom;
  const scaleY = millis => bottom - millis / (stepCount * step) * (bottom - MARGIN.top);
  const chart = createSvg('svg', {width, height: CHART_HEIGHT, role: 'img', 'aria-label': label});
  for (let index = 0; index <= stepCount; index++) {
    const y = scaleY(index * step);
    chart.append(
      createSvg('line', {class: 'grid', x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y}),
      createSvg('text', {x: MARGIN.left - 8, y: y + 4, 'text-anchor': 'end'}, index === 0 ? '0' : formatMillis(index * step)));
  }
  return {chart, scaleY};
}

function drawAxisLabel(x, anchor, text) {
  return createSvg('text', {x, y: CHART_HEIGHT - 5, 'text-anchor': anchor}, text);
}

/** Lag rises with time, and falls at each publication. nowMillis is undefined for an ended job. */
function computeLagPoints(job, nowMillis) {
  const points = job.lags.flatMap(({epoch_millis: time, lag_millis: lag}, index) => {
    const previous = job.lags[index - 1];
    return [...previous ? [{time, lag: previous.lag_millis + time - previous.epoch_millis}] : [], {time, lag}];
  });
  return nowMillis === undefined ? points : [...points, {time: nowMillis, lag: job.lag_millis}];
}

export function drawLag(job, nowMillis, width) {
  const points = computeLagPoints(job, nowMillis);
  if (points.length < 2) return createPlaceholder('This leader has not published a checkpoint.');
  const limit = 2 * job.settings.checkpoint_interval_millis;
  const {chart, scaleY} = createChart(width, Math.max(limit, ...points.map(point => point.lag)), 'Output lag');
  const [start, end] = [points[0].time, points.at(-1).time];
  const right = width - MARGIN.right;
  const scaleX = time => MARGIN.left + Math.min(1, (time - start) / Math.max(1, end - start)) * (right - MARGIN.left);
  for (const recovery of job.recoveries.filter(candidate => candidate.epoch_millis >= start)) {
    const x = scaleX(recovery.epoch_millis);
    const endX = recovery.duration_millis < 0 ? right : scaleX(recovery.epoch_millis + recovery.duration_millis);
    chart.append(createSvg('rect',
      {class: 'recovery-band', x, y: MARGIN.top, width: Math.max(4, endX - x), height: scaleY(0) - MARGIN.top},
      createSvg('title', {}, recovery.cause)));
  }
  const line = points.map(point => `${scaleX(point.time)},${scaleY(point.lag)}`).join(' ');
  chart.append(
    createSvg('line', {class: 'lag-limit', x1: MARGIN.left, x2: right, y1: scaleY(limit), y2: scaleY(limit)}),
    createSvg('polygon', {class: 'lag-area', points: `${MARGIN.left},${scaleY(0)} ${line} ${right},${scaleY(0)}`}),
    createSvg('polyline', {class: 'lag-line', points: line}),
    drawAxisLabel(MARGIN.left, 'start', formatClock(start)),
    drawAxisLabel(right, 'end', formatClock(end)));
  return chart;
}

/**
 * Splits the time from trigger to publication into the phases of PHASE_NAMES. The slowest tasks of
 * two phases may overlap, so a segment can be shorter than its phase.
 */
function computeSegments(checkpoint, nowMillis) {
  const acknowledgedMillis = checkpoint.trigger_to_save_millis - checkpoint.save_millis;
  const isWaiting = checkpoint.publish_millis < 0 && nowMillis !== undefined;
  const publishMillis = isWaiting
    ? Math.max(0, nowMillis - checkpoint.trigger_epoch_millis - checkpoint.trigger_to_save_millis)
    : checkpoint.publish_millis;
  const ends = [
    ...[checkpoint.start_delay_millis, checkpoint.alignment_millis, checkpoint.alignment_millis + checkpoint.pause_millis]
      .map(millis => Math.min(millis, acknowledgedMillis)),
    acknowledgedMillis,
    checkpoint.trigger_to_save_millis,
    checkpoint.trigger_to_save_millis + publishMillis,
  ];
  return PHASE_NAMES.map((name, index) => ({
    start: Math.max(0, ...ends.slice(0, index)),
    end: Math.max(0, ...ends.slice(0, index + 1)),
    ...isWaiting && name === 'publish'
      ? {className: 'waiting', title: `Checkpoint ${checkpoint.checkpoint}, publish: waiting for ${formatMillis(publishMillis)}`}
      : {className: `phase-${index}`, title: `Checkpoint ${checkpoint.checkpoint}, ${name}: ${formatMillis(checkpoint[`${name}_millis`])}`},
  }));
}

/** Draws a bar for each saved checkpoint, and one for the next if it is a whole interval overdue. */
export function drawPhases(job, nowMillis, width) {
  const checkpoints = job.checkpoints.slice(-MAX_BAR_COUNT);
  if (checkpoints.length === 0) return createPlaceholder('This leader has not saved a checkpoint.');
  const bars = checkpoints.map(checkpoint => computeSegments(checkpoint, nowMillis));
  const intervalMillis = job.settings.checkpoint_interval_millis;
  const overdueMillis = nowMillis - checkpoints.at(-1).trigger_epoch_millis - intervalMillis;
  if (overdueMillis > Math.max(intervalMillis, MIN_OVERDUE_MILLIS)) {
    const phase = job.latest_checkpoint > job.published_checkpoint ? 'the previous publish' : 'save';
    bars.push([{start: 0, end: overdueMillis, className: 'waiting', title: `Next checkpoint, ${phase}: waiting for ${formatMillis(overdueMillis)}`}]);
  }
  const {chart, scaleY} = createChart(width, Math.max(...bars.map(segments => segments.at(-1).end)), 'Checkpoint phases');
  const slotWidth = (width - MARGIN.left - MARGIN.right) / Math.max(bars.length, 12);
  const labelInterval = Math.ceil(48 / slotWidth);
  bars.forEach((segments, barIndex) => {
    const center = MARGIN.left + (barIndex + 0.5) * slotWidth;
    segments.forEach(({start, end, className, title}) => chart.append(createSvg('rect',
      {class: className, x: center - 0.36 * slotWidth, y: scaleY(end), width: 0.72 * slotWidth, height: scaleY(start) - scaleY(end)},
      createSvg('title', {}, title))));
    if (barIndex % labelInterval === 0) chart.append(drawAxisLabel(center, 'middle', checkpoints[barIndex]?.checkpoint ?? ''));
  });
  return chart;
}
