package com.kavra.search.benchmark.workload;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Generates listings as a pure function of the seed and the listing number. Thread-safe.
 *
 * <p>The initial corpus is the numbers {@code [0, listingCount)}. Listing {@code n} occupies row
 * {@code n % listingCount}; when it is deleted, listing {@code n + listingCount} replaces it, so
 * the corpus keeps its size at any update rate. The seller belongs to the row.
 */
public final class ListingGenerator {
  public static final int CATEGORY_COUNT = 200;
  public static final int BRAND_COUNT = 20_000;

  private static final int FIRST_BRAND_TERM_ID = 100_000;
  private static final int FIRST_TOPIC_TERM_ID = 500;
  private static final int LISTINGS_PER_SELLER = 50;
  private static final long ROW_MULTIPLIER = 2_147_483_647L; // Prime: coprime to any row count.
  private static final long FIRST_CREATED_EPOCH_SECOND = 1_700_000_000L;
  private static final int CREATED_RANGE_SECONDS = 2 * 365 * 86_400;
  private static final Zipf GENERAL_TERMS = new Zipf(Vocabulary.SIZE, 5);
  private static final Zipf TOPIC_TERMS = new Zipf(5_000, 2);
  private static final Zipf CATEGORIES = new Zipf(CATEGORY_COUNT, 20);
  private static final Zipf CATEGORY_BRANDS = new Zipf(400, 2);

  private final long seed;
  private final int listingCount;
  private final long inverseRowMultiplier;

  public ListingGenerator(long seed, int listingCount) {
    if (listingCount < 100 || listingCount > 100_000_000) {
      throw new IllegalArgumentException(
          "listingCount must be between 100 and 100000000, got " + listingCount);
    }
    this.seed = seed;
    this.listingCount = listingCount;
    this.inverseRowMultiplier =
        BigInteger.valueOf(ROW_MULTIPLIER).modInverse(BigInteger.valueOf(listingCount)).longValue();
  }

  public long getSeed() {
    return seed;
  }

  public int getListingCount() {
    return listingCount;
  }

  public int getRow(long number) {
    return (int) (number % listingCount);
  }

  /** Returns the listing as it is created. */
  public Listing generateListing(long number) {
    return generateListing(number, 0);
  }

  /** Returns the listing as it is created, but with the title of {@code titleRevision}. */
  public Listing generateListing(long number, int titleRevision) {
    SplittableRandom random = Seeds.createRandom(seed, number);
    Identity identity = drawIdentity(random);
    int condition = random.nextInt(10) < 6 ? 0 : random.nextInt(1, Listing.CONDITIONS.size());
    return new Listing(
        number,
        generateTitle(number, titleRevision),
        drawDescription(random, identity.category()),
        identity.brand(),
        identity.category(),
        getSeller(getRow(number)),
        condition,
        drawPriceCents(random, identity),
        drawStock(random),
        drawPopularity(random),
        FIRST_CREATED_EPOCH_SECOND + random.nextInt(CREATED_RANGE_SECONDS));
  }

  /** Returns 7 to 15 words: usually the brand, the category's noun, and Zipf-distributed words. */
  public Text generateTitle(long number, int titleRevision) {
    Identity identity = generateIdentity(number);
    SplittableRandom random = Seeds.createRandom(Seeds.deriveSeed(~seed, number), titleRevision);
    int[] termIds = new int[random.nextInt(7, 16)];
    for (int position = 0; position < termIds.length; position++) {
      termIds[position] = drawTermId(random, identity.category(), 45);
    }
    if (random.nextInt(10) < 7) {
      termIds[0] = getBrandTermId(identity.brand());
    }
    termIds[random.nextInt(1, termIds.length)] = getNounTermId(identity.category());
    return new Text(termIds);
  }

  /** The attributes that no update changes and that searches and price changes depend on. */
  record Identity(int category, int brand, int basePriceCents) {}

  Identity generateIdentity(long number) {
    return drawIdentity(Seeds.createRandom(seed, number));
  }

  /**
   * Maps a position to a row. Each seller's rows have consecutive positions, large sellers first.
   */
  int getRowAtSellerPosition(long position) {
    return (int) (position % listingCount * inverseRowMultiplier % listingCount);
  }

  static int getNounTermId(int category) {
    return Vocabulary.getNounTermId(category % Vocabulary.NOUNS.size());
  }

  /** Returns the word that has frequency rank {@code rank} among the category's own words. */
  static int getTopicTermId(int category, int rank) {
    return FIRST_TOPIC_TERM_ID
        + (category * 1_201 + rank * 37) % (Vocabulary.SIZE - FIRST_TOPIC_TERM_ID);
  }

  static int getBrandTermId(int brand) {
    return FIRST_BRAND_TERM_ID + brand;
  }

  static int drawPriceCents(RandomGenerator random, Identity identity) {
    return Math.max(1, (int) (identity.basePriceCents() * random.nextDouble(0.7, 1.3)));
  }

  static int drawStock(RandomGenerator random) {
    return random.nextInt(100) < 15 ? 0 : (int) StrictMath.exp(random.nextDouble(6.2));
  }

  static int drawPopularity(RandomGenerator random) {
    double uniform = random.nextDouble();
    return (int) StrictMath.exp(uniform * uniform * 13.8);
  }

  private int getSeller(int row) {
    double position = (double) (row * ROW_MULTIPLIER % listingCount) / listingCount;
    return (int) (position * position * position * listingCount / LISTINGS_PER_SELLER);
  }

  private static Identity drawIdentity(RandomGenerator random) {
    int category = CATEGORIES.drawRank(random);
    int brand = (category * 97 + CATEGORY_BRANDS.drawRank(random)) % BRAND_COUNT;
    // Roughly log-normal, with a median between 10 and 200 that depends on the category.
    double spread = random.nextDouble(-1.5, 1.5) + random.nextDouble(-1.5, 1.5);
    return new Identity(category, brand, (int) StrictMath.exp(6.9 + category % 7 * 0.5 + spread));
  }

  private static Text drawDescription(RandomGenerator random, int category) {
    int remainingBytes = random.nextInt(470, 960);
    int[] termIds = new int[remainingBytes / 4 + 1];
    int length = 0;
    while (remainingBytes > 0) {
      int termId = drawTermId(random, category, 25);
      termIds[length++] = termId;
      remainingBytes -= Vocabulary.getWord(termId).length() + 1;
    }
    return new Text(Arrays.copyOf(termIds, length));
  }

  private static int drawTermId(RandomGenerator random, int category, int topicPercent) {
    if (random.nextInt(100) >= topicPercent) {
      return GENERAL_TERMS.drawRank(random);
    }
    return getTopicTermId(category, TOPIC_TERMS.drawRank(random));
  }
}
