// Usage: node searchkit.js SERVER_URL. Drives Searchkit through algoliasearch-helper, InstantSearch's request layer.
const assert = require('assert'), createHelper = require('algoliasearch-helper');
const Searchkit = require('searchkit').default, createClient = require('@searchkit/instantsearch-client').default;
const [serverUrl] = process.argv.slice(2), index = 'searchkit-products';
const products = require('./products').map(product => ({...product,
  level0: product.brand[0], level1: `${product.brand[0]} > ${product.brand}`, offers: [{seller: `seller${product.price % 7}`, stock: product.price % 11}]}));
const sendRequest = async (method, path, body) => (await fetch(serverUrl + path, {method, body, headers: {'content-type': 'application/json'}})).json();
const searchkit = new Searchkit({connection: {host: serverUrl}, search_settings: {
  search_attributes: [{field: 'title', weight: 3}, 'description'], result_attributes: ['title', 'description', 'brand', 'price'],
  highlight_attributes: ['title'], snippet_attributes: ['description:40'],
  facet_attributes: [{attribute: 'brand', field: 'brand.keyword', type: 'string'}, {attribute: 'price', field: 'price', type: 'numeric'}, 'level0', 'level1',
    {attribute: 'offers.seller', field: 'seller', type: 'string', nestedPath: 'offers'}],
  sorting: {default: {field: '_score', order: 'desc'}, _price_desc: {field: 'price', order: 'desc'}}}});
const buildHelper = (indexName = index) => createHelper(createClient(searchkit), indexName, {disjunctiveFacets: ['brand', 'price', 'offers.seller'], maxValuesPerFacet: 20,
  hierarchicalFacets: [{name: 'category', attributes: ['level0', 'level1']}], highlightPreTag: '__ais-highlight__', highlightPostTag: '__/ais-highlight__', hitsPerPage: 20});
const countProducts = predicate => products.filter(predicate).length;
const runSearch = async helper => (await helper.searchOnce({})).content;
const scenarios = {
  async 'facets and range stats'() {
    const result = await runSearch(buildHelper());
    for (const {name, count} of result.getFacetValues('brand')) assert.equal(count, countProducts(product => product.brand === name));
    assert.equal(result.getFacetStats('price').max, Math.max(...products.map(product => product.price)));
  },
  async 'query and highlight'() { assert.match((await runSearch(buildHelper().setQuery('laser printer'))).hits[0]._highlightResult.title.value, /__ais-highlight__/); },
  async 'typo'() { assert((await runSearch(buildHelper().setQuery('keybaord'))).nbHits > 0); },
  async 'prefix'() { assert((await runSearch(buildHelper().setQuery('wireless mou'))).nbHits > 0); },
  async 'rendered Highlight component shows the stored title'() {
    const search = require('instantsearch.js').default({indexName: index, searchClient: createClient(searchkit)});
    const hits = await new Promise(resolve => search.addWidgets([require('instantsearch.js/cjs/widgets').configure({query: 'notebook case'}),
      require('instantsearch.js/cjs/connectors').connectHits(({items}) => items.length && resolve(items))({})]).start());
    for (const hit of hits) {
      const html = require('preact-render-to-string').render(require('instantsearch.js/cjs/helpers/components').Highlight({hit, attribute: 'title'}));
      assert(!/&amp;(quot|#x2F|#x27|amp);/.test(html), `double-escaped HTML: ${html.replace(/<[^>]+>/g, '')}`);
    }
  },
  async 'disjunctive and numeric refinements'() {
    const result = await runSearch(buildHelper().addDisjunctiveFacetRefinement('brand', 'HP').addDisjunctiveFacetRefinement('brand', 'Canon').addNumericRefinement('price', '>=', 1000).addNumericRefinement('price', '<=', 5000));
    assert.equal(result.nbHits, countProducts(product => ['HP', 'Canon'].includes(product.brand) && product.price >= 1000 && product.price <= 5000));
  },
  async 'hierarchical facet'() { assert.equal((await runSearch(buildHelper().toggleFacetRefinement('category', 'C > Canon'))).nbHits, countProducts(product => product.brand === 'Canon')); },
  async 'nested facet'() { assert.equal((await runSearch(buildHelper().addDisjunctiveFacetRefinement('offers.seller', 'seller3'))).nbHits, countProducts(product => product.price % 7 === 3)); },
  async 'sort and page'() { assert.deepEqual((await runSearch(buildHelper(index + '_price_desc').setPage(2))).hits.map(hit => hit.price), products.map(product => product.price).sort((left, right) => right - left).slice(40, 60)); },
  async 'facet value search'() {
    for (const [text, brand] of [['can', 'Canon'], ['tp-l', 'TP-LINK'], ['startech.c', 'StarTech.com'], ['h', 'HP'], ['tripp l', 'Tripp Lite']]) {
      const {facetHits} = await buildHelper().searchForFacetValues('brand', text, 10);
      assert.equal(facetHits.find(hit => hit.value === brand)?.count, countProducts(product => product.brand === brand), `facet query ${text}`);
    }
  },
};
(async () => {
  await sendRequest('DELETE', `/${index}`);
  await sendRequest('PUT', `/${index}`, JSON.stringify({settings: {'highlight.escape_html': false}, mappings: {properties: {level0: {type: 'keyword'}, level1: {type: 'keyword'}, offers: {type: 'nested', properties: {seller: {type: 'keyword'}}}}}}));
  for (let offset = 0; offset < products.length; offset += 2000)
    assert.equal((await sendRequest('POST', `/${index}/_bulk?refresh=true`, products.slice(offset, offset + 2000).map(product => `{"index":{"_id":"${product.id}"}}\n${JSON.stringify(product)}\n`).join(''))).errors, false);
  for (const scenarioName in scenarios)
    await scenarios[scenarioName]().then(() => console.log('PASS', scenarioName), error => { process.exitCode = 1; console.log('FAIL', scenarioName, String(error.message).slice(0, 400)); });
})();
