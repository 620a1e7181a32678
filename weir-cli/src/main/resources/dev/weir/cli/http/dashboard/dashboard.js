// Polls the status and renders it. The token and the last status stay in this tab's session storage.
import {PHASE_NAMES, drawGraph, drawLag, drawPhases} from './charts.js';
import {createBadge, createElement, createTable, formatBytes, formatCount, formatDateTime, formatMillis} from './elements.js';

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 5000;
const MAX_STATUS_AGE_MILLIS = 4000;
const MAX_TABLE_ROW_COUNT = 5;
const MAX_DATE_MILLIS = 8.64e15;
/** Any other text is no token, and may not fit into a request header. */
const TOKEN_PATTERN = /^[!-~]{1,256}$/;
const ACTIVE_STATES = ['waiting', 'restoring', 'running'];

const getElement = id => document.getElementById(id);
const getFragmentValue = name => new URLSearchParams(location.hash.slice(1)).get(name);
let {status, receivedMillis} = JSON.parse(sessionStorage.getItem('snapshot')) ?? {};
/** Why the latest request failed: a message, and the URLs of coordinators that may answer. */
let failure;

/** Leaves unchanged content alone, so that a selection or a tooltip survives a refresh. */
function setContent(id, ...children) {
  const target = getElement(id);
  const replacement = target.cloneNode(false);
  replacement.append(...children);
  if (!target.isEqualNode(replacement)) target.replaceChildren(...replacement.childNodes);
}

/** The fragment keeps the selection through a reload. */
function selectJob(name) {
  history.replaceState(null, '', location.pathname + (name ? `#${new URLSearchParams({job: name})}` : ''));
}

function takeTokenFromFragment() {
  const token = getFragmentValue('token');
  if (!token) return;
  sessionStorage.setItem('token', token);
  selectJob(getFragmentValue('job'));
}

function fetchResource(path) {
  return fetch(`api/v1/${path}`, {
    headers: {Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem('token'))}`},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
}

/** Links to other coordinators. The token goes in the fragment, which no server receives. */
function createCoordinatorLinks(urls) {
  const fragment = new URLSearchParams(location.hash.slice(1));
  fragment.set('token', sessionStorage.getItem('token'));
  return urls.filter(url => /^https?:\/\//.test(url) && url !== location.origin)
    .flatMap(url => [' ', createElement('a', {href: `${url}/#${fragment}`}, `Open ${url}`)]);
}

function listCoordinatorUrls() {
  return status?.coordinators.map(coordinator => coordinator.http_address) ?? [];
}

function isStatusStale() {
  return status !== undefined && (failure !== undefined || Date.now() - receivedMillis > MAX_STATUS_AGE_MILLIS);
}

function storeStatus(newStatus) {
  [status, receivedMillis] = [newStatus, Date.now()];
  try {
    sessionStorage.setItem('snapshot', JSON.stringify({status, receivedMillis}));
  } catch {
    sessionStorage.removeItem('snapshot'); // It exceeds the browser's quota.
  }
}

async function refreshStatus() {
  try {
    const token = sessionStorage.getItem('token');
    const response = TOKEN_PATTERN.test(token ?? '') ? await fetchResource('status') : undefined;
    const needsToken = response === undefined || response.status === 401;
    getElement('sign-in').hidden = !needsToken;
    if (needsToken) {
      storeStatus(undefined);
      failure = token === null ? undefined : {message: 'The token does not belong to this cluster.', urls: []};
    } else if (response.ok) {
      storeStatus(await response.json());
      failure = undefined;
    } else {
      const leadership = await (await fetchResource('leader')).json();
      failure = {message: `${(await response.json()).error}.`, urls: [leadership.leader_url ?? '']};
    }
  } catch {
    failure = {message: 'This coordinator does not answer.', urls: listCoordinatorUrls()};
  }
  renderPage();
}

function renderPage() {
  const isStale = isStatusStale();
  const sentences = [
    ...failure ? [failure.message] : [],
    ...status?.unconfirmed && !failure ? ['The metadata store does not confirm this leader, so its status may be outdated.'] : [],
    ...isStale ? [`The figures are ${Math.round((Date.now() - receivedMillis) / 1000)} s old, from ${formatDateTime(receivedMillis)}.`] : [],
  ];
  setContent('notice-text', sentences.join(' '));
  setContent('notice-links', ...createCoordinatorLinks(failure?.urls ?? (status?.unconfirmed ? listCoordinatorUrls() : [])));
  getElement('notice').hidden = sentences.length === 0;
  document.body.classList.toggle('stale', isStale);
  getElement('cluster').hidden = getElement('jobs').hidden = getElement('summary').hidden = status === undefined;
  if (status) renderCluster();
}

function createStateBadge(job) {
  if (isStatusStale()) return createBadge('unknown');
  return createBadge(job.degraded ? 'degraded' : job.state);
}

/** Without a selection, the tab keeps the job that it showed first. */
function getSelectedName() {
  if (status.jobs.length > 0 && !status.jobs.some(job => job.name === sessionStorage.getItem('default-job'))) {
    sessionStorage.setItem('default-job', status.jobs[0].name);
  }
  return getFragmentValue('job') || sessionStorage.getItem('default-job');
}

function renderCluster() {
  const selectedName = getSelectedName();
  const job = status.jobs.find(candidate => candidate.name === selectedName);
  const coreCount = status.workers.reduce((sum, worker) => sum + worker.core_count, 0);
  const staleWriteCount = Object.values(status.stale_write_counts).reduce((sum, count) => sum + count, 0);
  getElement('no-jobs').hidden = status.jobs.length > 0;
  getElement('unknown-job').hidden = job !== undefined || status.jobs.length === 0;
  setContent('unknown-job', getElement('unknown-job').hidden ? '' : `There is no job ${selectedName}. Select one above.`);
  getElement('job').hidden = job === undefined;
  setContent('summary', `Workers: ${status.workers.length} · Cores: ${coreCount} · Stale writes refused: ${formatCount(staleWriteCount)}`);
  setContent('jobs', ...status.jobs.map(other =>
    createElement('button', {value: other.name, 'aria-pressed': other === job}, other.name, createStateBadge(other))));
  setContent('processes', createTable(['Name', 'Role', 'Address', 'Pid', 'Cores', 'Tasks'], [
    ...status.coordinators.map(coordinator =>
      [coordinator.name, createBadge(coordinator.leader ? 'leader' : 'standby'), coordinator.address, coordinator.pid, '', '']),
    ...status.workers.map(worker =>
      [worker.name, createBadge(worker.draining ? 'draining' : worker.slow ? 'slow' : 'worker'), worker.address, worker.pid, worker.core_count, worker.task_count]),
  ]));
  renderHistory(job);
  if (job) renderJob(job);
}

function renderHistory(job) {
  const events = [
    ...status.lost_processes.map(process => ({...process, kind: 'lost', cause: `The ${process.role} ${process.name} (pid ${process.pid}) was lost`})),
    ...job?.recoveries.map(recovery => ({...recovery, kind: recovery.planned ? 'planned' : 'recovery'})) ?? [],
    ...job?.halts.map(halt => ({...halt, kind: 'halted'})) ?? [],
    ...job?.stops.map(stop => ({...stop, kind: 'stopped'})) ?? [],
  ].sort((first, second) => first.epoch_millis - second.epoch_millis).reverse();
  setContent('history', createTable(['Time', 'Kind', 'Duration', 'Cause'], events.map(event =>
    [formatDateTime(event.epoch_millis), createBadge(event.kind), 'duration_millis' in event ? formatMillis(event.duration_millis) : '', event.cause])));
}

function formatWatermark(watermark) {
  if (Math.abs(watermark) > MAX_DATE_MILLIS) return watermark < 0 ? 'none' : 'end of input';
  return new Date(watermark).toISOString().slice(0, 16).replace('T', ' ');
}

function renderJob(job) {
  const isActive = ACTIVE_STATES.includes(job.state);
  const nowMillis = isActive ? status.epoch_millis : undefined;
  const sources = job.stages.filter(stage => stage.input_stages.length === 0);
  const latestCheckpoint = job.checkpoints.at(-1);
  const figures = {
    'Input records/s': formatCount(sources.reduce((sum, stage) => sum + stage.records_per_second, 0)),
    'Output lag': formatMillis(isActive ? job.lag_millis : -1),
    'Checkpoint saved / published': `${job.latest_checkpoint} / ${job.published_checkpoint}`,
    'State size': latestCheckpoint ? formatBytes(latestCheckpoint.state_byte_count) : '–',
    'Headroom': job.capacity ? `${Math.round(100 * job.capacity.headroom_fraction)}%` : '–',
    'Parallelism': job.settings.parallelism,
    'Watermark (UTC)': formatWatermark(job.watermark),
  };
  setContent('state', createStateBadge(job));
  setContent('message', job.message);
  setContent('figures', ...Object.entries(figures).map(([label, value]) =>
    createElement('div', {}, createElement('dt', {}, label), createElement('dd', {}, value))));
  setContent('graph', drawGraph(job.stages, getElement('graph').clientWidth));
  setContent('watermarks', ...job.watermarks.length === 0 ? [] : [createTable(
    ['Stage', 'Watermark (UTC)', 'Slowest partition', 'Fastest partition is at'],
    job.watermarks.map(entry =>
      [entry.stage, formatWatermark(entry.watermark), `${entry.source}/${entry.partition}`, formatWatermark(entry.highest_watermark)]))]);
  setContent('lag', drawLag(job, nowMillis, getElement('lag').clientWidth));
  setContent('phases', drawPhases(job, nowMillis, getElement('phases').clientWidth));
  const phaseNames = PHASE_NAMES.toSpliced(-1, 0, 'trigger_to_save');
  setContent('checkpoints', createTable(
    ['Checkpoint', 'Triggered', ...phaseNames, 'Uploaded', 'Rows', 'Slowest channel'],
    job.checkpoints.slice(-MAX_TABLE_ROW_COUNT).reverse().map(checkpoint => [
      job.savepoints.includes(checkpoint.checkpoint) ? `${checkpoint.checkpoint} (savepoint)` : checkpoint.checkpoint,
      formatDateTime(checkpoint.trigger_epoch_millis),
      ...phaseNames.map(name => checkpoint[`${name}_millis`] < 0 ? 'waiting' : formatMillis(checkpoint[`${name}_millis`])),
      formatBytes(checkpoint.uploaded_byte_count),
      formatCount(checkpoint.row_count),
      checkpoint.slowest_channel,
    ])));
}

async function pollStatus() {
  if (!document.hidden) await refreshStatus();
  setTimeout(pollStatus, POLL_INTERVAL_MILLIS);
}

getElement('jobs').addEventListener('click', event => {
  selectJob(event.target.closest('button')?.value ?? getFragmentValue('job'));
  renderPage();
});
getElement('sign-in').addEventListener('submit', event => {
  event.preventDefault();
  const text = getElement('token').value.trim();
  sessionStorage.setItem('token', new URLSearchParams(text.split('#')[1]).get('token') ?? text);
  refreshStatus();
});
addEventListener('hashchange', takeTokenFromFragment);
document.addEventListener('visibilitychange', renderPage);
setContent('legend', ...PHASE_NAMES.map((name, index) => createElement('span', {}, createElement('i', {class: `phase-${index}`}, '■'), name)));
takeTokenFromFragment();
pollStatus();
// The figures age also while a request waits for its timeout.
setInterval(() => isStatusStale() && renderPage(), POLL_INTERVAL_MILLIS);
// A browser refuses a service worker if it does not trust the certificate; the page works without one.
navigator.serviceWorker?.register('dashboard/service-worker.js', {scope: './'}).catch(() => {});
