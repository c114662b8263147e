// Usage: node elasticdump.js SERVER_URL OUTPUT_DIRECTORY. Dumps an index, deletes it, and loads the dump.
const assert = require('node:assert/strict');
const { execFileSync } = require('node:child_process');
const products = require('./products');

const [serverUrl, outputDirectory] = process.argv.slice(2);
const indexUrl = `${serverUrl}/dump`;
const dumpTypes = ['settings', 'mapping', 'data', 'alias'];
const analysis = { analyzer: { shop: { tokenizer: 'standard', filter: ['lowercase', 'asciifolding'] } } };
const mappings = { properties: { title: { type: 'text', analyzer: 'shop' }, brand: { type: 'keyword' } } };
const aliases = { 'dump-live': {}, 'dump-hp': { filter: { term: { brand: 'HP' } } } };

async function sendRequest(method, path, body) {
  const response = await fetch(indexUrl + path, { method, body, headers: { 'content-type': 'application/json', connection: 'close' } });
  assert.equal(response.status, 200, `${method} ${path}`);
  return response.json();
}

function runElasticdump(type, input, output) {
  const options = [`--type=${type}`, `--input=${input}`, `--output=${output}`, '--limit=5000'];
  execFileSync(`${__dirname}/node_modules/.bin/elasticdump`, options, { stdio: 'inherit' });
}

async function main() {
  await sendRequest('PUT', '', JSON.stringify({ settings: { analysis }, mappings, aliases }));
  await sendRequest('POST', '/_bulk?refresh', products.map((product) => `{"index":{"_id":"${product.id}"}}\n${JSON.stringify(product)}\n`).join(''));
  const original = (await sendRequest('GET', '')).dump;

  dumpTypes.forEach((type) => runElasticdump(type, indexUrl, `${outputDirectory}/${type}.json`));
  await sendRequest('DELETE', '');
  dumpTypes.forEach((type) => runElasticdump(type, `${outputDirectory}/${type}.json`, indexUrl));

  const copy = (await sendRequest('GET', '')).dump;
  assert.deepEqual(copy.settings.index.analysis, analysis);
  assert.deepEqual(copy.mappings, original.mappings);
  assert.deepEqual(copy.aliases, aliases);
  for (let offset = 0; offset < products.length; offset += 4000) {
    const expected = products.slice(offset, offset + 4000);
    const { docs } = await sendRequest('POST', '/_mget', JSON.stringify({ ids: expected.map((product) => product.id) }));
    assert.deepEqual(docs.map((document) => document._source), expected);
  }
}

main();
