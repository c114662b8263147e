const brands = ['HP', 'Canon', 'TP-LINK', 'StarTech.com', 'Tripp Lite', 'Acer', 'Cisco'];
const titles = ['laser printer', 'USB keyboard', 'wireless mouse', '15.4" notebook case, black/grey', 'patch cable'];

module.exports = Array.from({ length: 12000 }, (_, number) => ({
  id: String(number),
  title: `${titles[number % titles.length]} ${number}`,
  description: `A ${titles[(number * 3) % titles.length]} for the office`,
  brand: brands[number % brands.length],
  price: (number * 7919) % 10007,
}));
