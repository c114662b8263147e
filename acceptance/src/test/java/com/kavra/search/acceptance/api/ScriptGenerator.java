package com.kavra.search.acceptance.api;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableListMultimap;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Generates update scripts by expanding the {@code #name} placeholders of a grammar at random. */
final class ScriptGenerator {
  static final String DOCUMENT =
      """
      {"stock":5,"large":2147483647,"views":9007199254740993,"price":19.90,"active":true,"title":" Oak Désk","note":null,"tags":["a","b","a"],"sizes":[1,2.0,3000000000],"box":{"width":2}}""";

  static final String PARAMS =
      """
      {"count":3,"factor":0.85,"time":1700000000000,"tag":"b","tags":["b","c"],"box":{"depth":4}}""";

  private static final int MAX_DEPTH = 4;
  private static final Pattern PLACEHOLDER = Pattern.compile("#([a-z]+)");

  /** The first alternative of each rule ends the recursion. */
  private static final ImmutableListMultimap<String, String> ALTERNATIVES_BY_RULE =
      """
      literal: 1 ¦ 0 ¦ 2 ¦ -7 ¦ 33 ¦ 2147483647 ¦ -2147483648 ¦ 5L ¦ 9223372036854775807L ¦ 0.1 ¦ -2.5 ¦ 1e10 ¦ 1.1f ¦ 3f ¦ 0x10
      target: $.stock ¦ $.large ¦ $.views ¦ $['price'] ¦ $.box.width ¦ $.sizes[0] ¦ $.sizes[-1] ¦ i ¦ l ¦ f ¦ d ¦ v
      operator: + ¦ - ¦ * ¦ / ¦ %
      bitwise: & ¦ | ¦ ^ ¦ << ¦ >> ¦ >>>
      integer: i ¦ l ¦ 35 ¦ -3 ¦ 7L ¦ $.large ¦ $.views ¦ params.count ¦ params.time ¦ (#integer #bitwise #integer) ¦ ~#integer
      integer: #list.size() ¦ #text.length() ¦ #list.indexOf(#value) ¦ #text.indexOf(#text) ¦ #text.compareTo(#text) ¦ $.tags.length
      leaf: #target ¦ #literal ¦ params.factor
      type: int ¦ long ¦ float ¦ double
      function: abs ¦ floor ¦ ceil ¦ round ¦ rint ¦ signum
      number: #leaf ¦ #leaf ¦ #literal ¦ #integer ¦ #number #operator #number ¦ (#number #operator #number) ¦ -(#number)
      number: (#type) #leaf ¦ Math.#function(#number) ¦ Math.max(#number, #number) ¦ Math.min(#number, #number)
      number: (#test ? #number : #number) ¦ ($.missing ?: #target) ¦ $.box.getOrDefault('depth', #number) ¦ (#target++) ¦ (--#target)
      number: $.price.intValue() ¦ Integer.parseInt('12') ¦ Math.sqrt(Math.abs(#number))
      comparison: < ¦ <= ¦ > ¦ >= ¦ == ¦ !=
      class: List ¦ Map ¦ String ¦ Number ¦ Integer ¦ Long ¦ Double
      member: $.note ¦ $.missing ¦ $.title ¦ $.tags ¦ $.box ¦ $.stock ¦ $.price ¦ v ¦ $.missing?.width ¦ $.note?.length()
      test: $.active ¦ #number #comparison #number ¦ #leaf #comparison #leaf ¦ #test && #test ¦ (#test || #test) ¦ !(#test) ¦ #member == null
      test: #member instanceof #class ¦ #list.contains(#value) ¦ #text.contains(#text) ¦ #text.startsWith(#text) ¦ #text.equals(#value)
      test: $.containsKey(#key) ¦ #member == #member ¦ #list.isEmpty() ¦ #text != #text
      key: 'note' ¦ 'depth' ¦ 'width' ¦ params.tag
      text: $.title ¦ 'a' ¦ "" ¦ s ¦ params.tag ¦ (#text + #leaf) ¦ (#number + #text) ¦ (#text + #list) ¦ #text.toUpperCase() ¦ #text.toLowerCase()
      text: #text.trim() ¦ $.title.substring(1, 3) ¦ #text.replace(#text, #text) ¦ String.valueOf(#number) ¦ $.price.toString() ¦ ctx._id ¦ ($.note + #text)
      list: $.tags ¦ $.sizes ¦ params.tags ¦ [#number, #text] ¦ new ArrayList(#list)
      value: #number ¦ #number ¦ #text ¦ (#test) ¦ null ¦ ['width': #number]
      statement: #target #operator= #number ¦ #target #operator= #number ¦ #target #bitwise= #integer ¦ #target = #number ¦ $.out = #value ¦ $.out = #list
      statement: s += #value ¦ $.title += #value ¦ $.note += #text ¦ $.stock += #text ¦ $.tags.add(#value) ¦ $.tags.add(1, #value) ¦ $.tags.addAll(#list) ¦ $.tags.remove(0)
      statement: $.tags.removeAll(#list) ¦ $.tags.retainAll(#list) ¦ $.tags.set(0, #value) ¦ $.remove(#key) ¦ $.box.put(#key, #value)
      statement: $.box.putIfAbsent(#key, #value) ¦ $.box.putAll(params.box) ¦ $[#key] = #value ¦ $.sizes[1] = #value
      block: #statement; ¦ #statement; ¦ #statement; #statement; ¦ if (#test) { #statement } else { #statement; } ¦ if (#test) #statement;
      ending: ; ¦ ; ¦ ; ¦ ; ¦ ; if (#test) { ctx.op = 'none' } ¦ ; if (#test) { return; } ctx.op = 'delete'
      script: int i = 7; long l = -4; float f = 0.3f; double d = 2.5; def v = 6; String s = 'b'; #block $.locals = [i, l, f, d, v, s]#ending
      """
          .lines()
          .collect(
              ImmutableListMultimap.flatteningToImmutableListMultimap(
                  line -> line.substring(0, line.indexOf(':')),
                  line ->
                      Splitter.on('¦')
                          .trimResults()
                          .splitToStream(line.substring(line.indexOf(':') + 1))));

  private final Random random;

  ScriptGenerator(long seed) {
    random = new Random(seed);
  }

  String generateScript() {
    return expandRule("script", 0).replace("$", "ctx._source");
  }

  private String expandRule(String rule, int depth) {
    List<String> alternatives = ALTERNATIVES_BY_RULE.get(rule);
    String chosen = alternatives.get(random.nextInt(alternatives.size()));
    boolean isTooDeep = depth > MAX_DEPTH && chosen.contains("#") && !rule.equals("leaf");
    return PLACEHOLDER
        .matcher(isTooDeep ? alternatives.getFirst() : chosen)
        .replaceAll(match -> Matcher.quoteReplacement(expandRule(match.group(1), depth + 1)));
  }
}
