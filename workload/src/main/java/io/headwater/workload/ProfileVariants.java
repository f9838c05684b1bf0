package io.headwater.workload;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.zip.Deflater;

/** Converts a JSON profile to the forms in which applications commonly serialize it. */
final class ProfileVariants {
  /** The text before the members of each map. No member contains a comma or a brace. */
  private static final List<String> MAP_PREFIXES =
      List.of("\"wallet\":{", "\"stats\":{", "\"settings\":{");

  private static final int HMAC_BYTES = 32;

  private ProfileVariants() {}

  /** Returns {@code profile} itself unless {@code format} is a variant of JSON. */
  static byte[] convertProfile(byte[] profile, ValueFormat format, long randomSeed) {
    return switch (format) {
      case JSON, BINARY, TEXT, INCOMPRESSIBLE -> profile;
      case DEFLATED -> deflateBytes(profile);
      case UNORDERED, NOISY -> {
        var random = new SplittableRandom(randomSeed);
        var json = new StringBuilder(new String(profile, StandardCharsets.US_ASCII));
        MAP_PREFIXES.forEach(prefix -> shuffleMembers(json, prefix, random));
        if (format == ValueFormat.NOISY) {
          json.insert(1, formatRandomMembers(random));
        }
        yield OutputBuffer.encodeAscii(json.toString());
      }
    };
  }

  private static void shuffleMembers(StringBuilder json, String prefix, RandomGenerator random) {
    int start = json.indexOf(prefix) + prefix.length();
    int end = json.indexOf("}", start);
    List<String> members = Arrays.asList(json.substring(start, end).split(",", -1));
    Collections.shuffle(members, random);
    json.replace(start, end, String.join(",", members));
  }

  private static String formatRandomMembers(RandomGenerator random) {
    byte[] signature = new byte[HMAC_BYTES];
    random.nextBytes(signature);
    return "\"requestId\":\"%s\",\"position\":[%s,%s,%s],\"signature\":\"%s\","
        .formatted(
            new UUID(random.nextLong(), random.nextLong()),
            1000 * random.nextDouble(),
            1000 * random.nextDouble(),
            50 * random.nextDouble(),
            Base64.getEncoder().encodeToString(signature));
  }

  private static byte[] deflateBytes(byte[] json) {
    try (var deflater = new Deflater()) {
      deflater.setInput(json);
      deflater.finish();
      byte[] output = new byte[json.length];
      return Arrays.copyOf(output, deflater.deflate(output));
    }
  }
}
