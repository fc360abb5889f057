// Sends each line of its input as an ECHO over one client. Arguments: CA_FILE ADDRESS...
#include <hivegraph/client.h>

#include <iostream>

int main(int argument_count, char** arguments) {
  hivegraph::client::Client client(
      {.addresses = {arguments + 2, arguments + argument_count}, .tls = {.ca_file = arguments[1]}});
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << client.execute({"ECHO", line}).get_string() << '\n' << std::flush;
  }
}
