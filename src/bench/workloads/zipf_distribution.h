// Skewed random choice.
#pragma once

#include <cmath>
#include <cstdint>
#include <random>

namespace hivegraph::bench {

using RandomGenerator = std::mt19937_64;

// Returns a value in [0, 1).
inline double draw_uniform(RandomGenerator& random) { return (random() >> 11) * 0x1p-53; }

// Exact Zipf sampling with exponent 0.9 in constant time and memory, by Hörmann and Derflinger's
// rejection-inversion. Abseil's distribution requires an exponent above 1.
class ZipfDistribution {
 public:
  static constexpr double exponent = 0.9;

  explicit ZipfDistribution(uint64_t count)
      : min_area_(integrate_density(1.5) - 1),
        max_area_(integrate_density(count + 0.5)),
        accepted_distance_(2 - invert_integral(get_min_accepted_area(2))) {}

  // Returns a rank in [0, count), of which 0 is the most frequent.
  uint64_t draw_rank(RandomGenerator& random) const {
    while (true) {
      const double area = min_area_ + draw_uniform(random) * (max_area_ - min_area_);
      const double position = invert_integral(area);
      const auto rank = static_cast<int64_t>(position - 0.5);
      if (rank + 1 - position <= accepted_distance_ || area >= get_min_accepted_area(rank + 1)) {
        return rank;
      }
    }
  }

 private:
  static double integrate_density(double position) { return 10 * std::pow(position, 0.1); }

  // The tenth power of `area / 10`.
  static double invert_integral(double area) {
    const double square = area * area / 100;
    const double fourth_power = square * square;
    return fourth_power * fourth_power * square;
  }

  static double get_min_accepted_area(double position) {
    return integrate_density(position + 0.5) - std::pow(position, -exponent);
  }

  double min_area_;
  double max_area_;
  double accepted_distance_;
};

}  // namespace hivegraph::bench
