// The program's side of `tess submit --stay-up`, for C++17. Copy this file into your analysis.
//
//   for (tess::Steps steps(argc, argv); steps.Next();)
//      Analyse(steps.args);
//
// A step is finished when the loop comes round, so its outputs must be written and closed by then.
// Without --stay-up, or outside tess, there is one step: the arguments as they are.
#pragma once

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <map>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

namespace tess {

class Steps {
public:
   // The step's arguments, without the program's name.
   std::vector<std::string> args;

   Steps(int argc, char **argv) : Steps(std::vector<std::string>(argv + 1, argv + argc)) {}

   // For a ROOT macro, which has no argv.
   explicit Steps(std::vector<std::string> words) : args(words), fWords(std::move(words))
   {
      if (const char *ask = std::getenv("TESS_ASK")) {
         fAsk.open(ask);
         fAnswers.open(std::getenv("TESS_STEP"));
      }
   }

   bool Next()
   {
      if (!std::getenv("TESS_ASK"))
         return !std::exchange(fBegun, true);
      std::cout.flush();
      std::fflush(nullptr);
      const char *names = std::getenv("TESS_VALUES") ? std::getenv("TESS_VALUES") : "";
      fAsk << names << std::endl;
      std::string line, job;
      if (!std::getline(fAnswers, line))
         return false;
      std::istringstream fields(line);
      std::map<std::string, std::string> step;
      for (auto *field : {&job, &step["{slice}"], &step["{first}"], &step["{last}"]})
         std::getline(fields, *field, ' ');
      std::getline(fields, step["{input}"]);
      std::istringstream more(names);
      for (std::string name; more >> name;)
         std::getline(fAnswers, step["{" + name + "}"]);
      if (job != "-1") // or it is withheld
         setenv("TESS_JOB", job.c_str(), 1);
      for (std::size_t i = 0; i < fWords.size(); i++)
         args[i] = Fill(fWords[i], step);
      return true;
   }

private:
   std::vector<std::string> fWords;
   std::ofstream fAsk;
   std::ifstream fAnswers;
   bool fBegun = false;

   static std::string Fill(std::string word, const std::map<std::string, std::string> &step)
   {
      for (auto at = word.find('{'); at != word.npos; at = word.find('{', at)) {
         auto value = step.find(word.substr(at, word.find('}', at) + 1 - at));
         if (value == step.end()) {
            at++;
            continue;
         }
         word.replace(at, value->first.size(), value->second);
         at += value->second.size();
      }
      return word;
   }
};

} // namespace tess
