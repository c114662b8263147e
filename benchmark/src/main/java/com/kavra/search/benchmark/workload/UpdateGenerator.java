package com.kavra.search.benchmark.workload;

import static com.kavra.search.benchmark.workload.Update.Partial.UNCHANGED;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Generates a stream of updates. Confined to one thread.
 *
 * <p>About 35% of partial updates go to Zipf-distributed hot listings, 25% come in runs of 10 to 90
 * listings of one seller (large sellers more often), and 40% are uniform. A delete is followed at
 * once by the create that refills its row.
 */
public final class UpdateGenerator {
  private static final double SELLER_RUN_PROBABILITY = 1.0 / 150;
  private static final double HOT_LISTING_PROBABILITY = 35.0 / 75;
  private static final int MAX_ROW_ATTEMPTS = 10_000;

  private final ListingGenerator listings;
  private final UpdateMix mix;
  private final RowDirectory rows;
  private final SplittableRandom random;
  private final Zipf hotRanks;
  private Update.@Nullable Create pendingCreate;
  private long sellerPosition;
  private int sellerRunRemaining;

  /** Creates a generator whose updates are valid when applied in order to the initial corpus. */
  public UpdateGenerator(ListingGenerator listings, UpdateMix mix, long seed) {
    this(listings, mix, seed, RowDirectory.createSequential(listings));
  }

  public UpdateGenerator(ListingGenerator listings, UpdateMix mix, long seed, RowDirectory rows) {
    this.listings = listings;
    this.mix = mix;
    this.rows = rows;
    this.random = new SplittableRandom(seed);
    this.hotRanks = new Zipf(rows.getRowCount(), 20);
  }

  public Update generateUpdate() {
    if (pendingCreate != null) {
      Update create = pendingCreate;
      pendingCreate = null;
      return create;
    }
    // A replacement is one draw but two updates.
    double replacementShare = mix.createOrDeleteShare / 2;
    double kind = random.nextDouble(1 - replacementShare);
    if (kind < replacementShare) {
      long deleted = rows.beginReplacement(random.nextInt(rows.getRowCount()));
      if (deleted != RowDirectory.UNAVAILABLE) {
        pendingCreate =
            new Update.Create(listings.generateListing(deleted + listings.getListingCount()));
        return new Update.Delete(deleted);
      }
    }
    long number = drawListingNumber();
    if (kind < replacementShare + mix.titleShare) {
      int revision = random.nextInt(1, Integer.MAX_VALUE);
      return new Update.Partial(
          number,
          UNCHANGED,
          UNCHANGED,
          UNCHANGED,
          revision,
          listings.generateTitle(number, revision));
    }
    return generateNumericUpdate(number);
  }

  private Update generateNumericUpdate(long number) {
    // 40% price, 30% stock, 15% both, 15% popularity.
    int fields = random.nextInt(mix.changesPopularity ? 100 : 85);
    int priceCents =
        fields < 55
            ? ListingGenerator.drawPriceCents(random, listings.generateIdentity(number))
            : UNCHANGED;
    int stock = fields >= 40 && fields < 85 ? ListingGenerator.drawStock(random) : UNCHANGED;
    int popularity = fields >= 85 ? ListingGenerator.drawPopularity(random) : UNCHANGED;
    return new Update.Partial(number, priceCents, stock, popularity, UNCHANGED, null);
  }

  private long drawListingNumber() {
    for (int attempt = 0; attempt < MAX_ROW_ATTEMPTS; attempt++) {
      long number = rows.getListingNumber(drawRow());
      if (number != RowDirectory.UNAVAILABLE) {
        return number;
      }
    }
    throw new IllegalStateException("no available row in " + MAX_ROW_ATTEMPTS + " attempts");
  }

  private int drawRow() {
    int rowCount = rows.getRowCount();
    if (sellerRunRemaining == 0 && random.nextDouble() < SELLER_RUN_PROBABILITY) {
      double uniform = random.nextDouble();
      sellerPosition = (long) (uniform * uniform * rowCount);
      sellerRunRemaining = random.nextInt(10, 91);
    }
    if (sellerRunRemaining > 0) {
      sellerRunRemaining--;
      return listings.getRowAtSellerPosition(sellerPosition++) % rowCount;
    }
    if (random.nextDouble() < HOT_LISTING_PROBABILITY) {
      // Hashing the rank scatters hot listings over the load order and over the sellers.
      return Math.floorMod(
          Seeds.deriveSeed(listings.getSeed(), ~hotRanks.drawRank(random)), rowCount);
    }
    return random.nextInt(rowCount);
  }
}
