#pragma once

#include <dlfcn.h>

namespace hivegraph::faults {

// Calls the definition of `Function`, whose symbol is `name`, that a preloaded library hides.
template <auto& Function>
auto call_original(const char* name, auto... arguments) {
  static const auto original = reinterpret_cast<decltype(&Function)>(dlsym(RTLD_NEXT, name));
  return original(arguments...);
}

}  // namespace hivegraph::faults
