#include "runtime/descriptor_budget.h"

#include <sys/resource.h>

#include <cerrno>

#include "base/status.h"

namespace hivegraph {

DescriptorBudget get_descriptor_budget() {
  rlimit limit{};
  HIVEGRAPH_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0, "getrlimit failed with errno {}", errno);
  return {.limit = limit.rlim_max};
}

void raise_descriptor_limit() {
  const rlim_t count = get_descriptor_budget().limit;
  const rlimit limit{count, count};
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace hivegraph
