// Polls the status and renders it. The token stays in this tab's session storage.
import {PHASE_NAMES, drawGraph, drawLag, drawPhases} from './charts.js';
import {createBadge, createElement, createTable, formatBytes, formatClock, formatCount, formatMillis} from './elements.js';

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 5000;
const MAX_TABLE_ROW_COUNT = 5;
const MAX_DATE_MILLIS = 8.64e15;
const ACTIVE_STATES = ['waiting', 'restoring', 'running'];

const getElement = id => document.getElementById(id);
let status;
let selectedJobName;

/** Leaves unchanged content alone, so that a selection or a tooltip survives a refresh. */
function setContent(id, ...children) {
  const target = getElement(id);
  const replacement = target.cloneNode(false);
  replacement.append(...children);
  if (!target.isEqualNode(replacement)) target.replaceChildren(...replacement.childNodes);
}

function takeTokenFromFragment() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (!token) return;
  sessionStorage.setItem('token', token);
  history.replaceState(null, '', location.pathname);
}

function fetchResource(path) {
  return fetch(`api/v1/${path}`, {
    headers: {Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem('token'))}`},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
}

function showNotice(...children) {
  setContent('notice', ...children);
  getElement('notice').hidden = children.length === 0;
  getElement('cluster').classList.toggle('stale', children.length > 0);
}

/** Links to other coordinators. The token goes in the fragment, which no server receives. */
function createCoordinatorLinks(urls) {
  const fragment = new URLSearchParams({token: sessionStorage.getItem('token')});
  return urls.filter(url => /^https?:\/\//.test(url) && url !== location.origin)
    .flatMap(url => [' ', createElement('a', {href: `${url}/#${fragment}`}, `Open ${url}`)]);
}

async function refreshStatus() {
  try {
    const response = sessionStorage.getItem('token') === null ? undefined : await fetchResource('status');
    const needsToken = response === undefined || response.status === 401;
    getElement('sign-in').hidden = !needsToken;
    if (needsToken) {
      getElement('cluster').hidden = true;
      showNotice(...response ? ['The token does not belong to this cluster.'] : []);
    } else if (response.ok) {
      status = await response.json();
      showNotice();
      renderCluster();
    } else {
      const leadership = await (await fetchResource('leader')).json();
      showNotice(`${(await response.json()).error}.`, ...createCoordinatorLinks([leadership.leader_url ?? '']));
    }
  } catch (error) {
    const urls = status?.coordinators.map(coordinator => coordinator.http_address) ?? [];
    showNotice(`Cannot update the status: ${error.message}.`, ...createCoordinatorLinks(urls));
  }
}

function renderCluster() {
  const job = status.jobs.find(candidate => candidate.name === selectedJobName) ?? status.jobs[0];
  const coreCount = status.workers.reduce((sum, worker) => sum + worker.core_count, 0);
  const staleWriteCount = Object.values(status.stale_write_counts).reduce((sum, count) => sum + count, 0);
  getElement('cluster').hidden = false;
  getElement('no-jobs').hidden = job !== undefined;
  getElement('job').hidden = getElement('recovery-card').hidden = job === undefined;
  setContent('summary', `Workers: ${status.workers.length} · Cores: ${coreCount} · Stale writes refused: ${formatCount(staleWriteCount)}`);
  setContent('jobs', ...status.jobs.map(({name}) => createElement('button', {value: name, 'aria-pressed': name === job.name}, name)));
  setContent('processes', createTable(['Name', 'Role', 'Address', 'Pid', 'Cores', 'Tasks'], [
    ...status.coordinators.map(coordinator =>
      [coordinator.name, createBadge(coordinator.leader ? 'leader' : 'standby'), coordinator.address, coordinator.pid, '', '']),
    ...status.workers.map(worker =>
      [worker.name, createBadge(worker.draining ? 'draining' : 'worker'), worker.address, worker.pid, worker.core_count, worker.task_count]),
  ]));
  if (job) renderJob(job);
}

function formatWatermark(watermark) {
  if (Math.abs(watermark) > MAX_DATE_MILLIS) return watermark < 0 ? 'not started' : 'end of input';
  return new Date(watermark).toISOString().slice(0, 16).replace('T', ' ');
}

function renderJob(job) {
  const isActive = ACTIVE_STATES.includes(job.state);
  const sources = job.stages.filter(stage => stage.input_stages.length === 0);
  const latestCheckpoint = job.checkpoints.at(-1);
  const figures = {
    'Input records/s': formatCount(sources.reduce((sum, stage) => sum + stage.records_per_second, 0)),
    'Output lag': formatMillis(isActive ? job.lag_millis : -1),
    'Checkpoint saved / published': `${job.latest_checkpoint} / ${job.published_checkpoint}`,
    'State size': latestCheckpoint ? formatBytes(latestCheckpoint.state_byte_count) : '–',
    'Parallelism': job.settings.parallelism,
    'Watermark (UTC)': formatWatermark(job.watermark),
  };
  setContent('state', createBadge(job.state));
  setContent('message', job.message);
  setContent('figures', ...Object.entries(figures).map(([label, value]) =>
    createElement('div', {}, createElement('dt', {}, label), createElement('dd', {}, value))));
  setContent('graph', drawGraph(job.stages));
  setContent('lag', drawLag(isActive ? job : {...job, lag_millis: 0}, getElement('lag').clientWidth));
  setContent('phases', drawPhases(job.checkpoints, getElement('phases').clientWidth));
  setContent('checkpoints', createTable(
    ['Checkpoint', 'Triggered', 'Aligned after', 'Pause', 'Upload', 'Saved after', 'Publish', 'Uploaded', 'Rows', 'Slowest channel'],
    job.checkpoints.slice(-MAX_TABLE_ROW_COUNT).reverse().map(checkpoint => [
      job.savepoints.includes(checkpoint.checkpoint) ? `${checkpoint.checkpoint} (savepoint)` : checkpoint.checkpoint,
      formatClock(checkpoint.trigger_epoch_millis),
      ...['alignment', 'pause', 'upload', 'trigger_to_save', 'publish'].map(phase => formatMillis(checkpoint[`${phase}_millis`])),
      formatBytes(checkpoint.uploaded_byte_count),
      formatCount(checkpoint.row_count),
      checkpoint.slowest_channel,
    ])));
  setContent('recoveries', createTable(['Time', 'Kind', 'Duration', 'Cause'], job.recoveries.toReversed().map(recovery =>
    [formatClock(recovery.epoch_millis), createBadge(recovery.planned ? 'planned' : 'fault'), formatMillis(recovery.duration_millis), recovery.cause])));
}

async function pollStatus() {
  if (!document.hidden) await refreshStatus();
  setTimeout(pollStatus, POLL_INTERVAL_MILLIS);
}

getElement('jobs').addEventListener('click', event => {
  selectedJobName = event.target.value ?? selectedJobName;
  renderCluster();
});
getElement('sign-in').addEventListener('submit', event => {
  event.preventDefault();
  sessionStorage.setItem('token', getElement('token').value.trim());
  refreshStatus();
});
addEventListener('hashchange', takeTokenFromFragment);
setContent('legend', ...PHASE_NAMES.flatMap((name, index) => [createElement('i', {class: `phase-${index}`}, '■'), name]));
takeTokenFromFragment();
pollStatus();
