// Keeps the page's static files, so that it loads, and links to other coordinators, while its own is down.
const CACHE_NAME = 'dashboard';
const REQUEST_TIMEOUT_MILLIS = 3000;
const FILE_URLS = ['../', 'dashboard.css', 'dashboard.js', 'charts.js', 'elements.js', 'icon.svg']
  .map(path => new URL(path, location.href).href);

async function fetchFile(url) {
  const cache = await caches.open(CACHE_NAME);
  try {
    const response = await fetch(url, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)});
    if (response.ok) await cache.put(url, response.clone());
    return response;
  } catch {
    return await cache.match(url) ?? Response.error();
  }
}

addEventListener('install', event => event.waitUntil(Promise.all(FILE_URLS.map(fetchFile))));
addEventListener('fetch', event => {
  const url = event.request.url.split('#')[0];
  if (FILE_URLS.includes(url)) event.respondWith(fetchFile(url));
});
