// Write toy events in the layout of CMS's NanoAOD: generate OUTPUT EVENTS SEED
#include <TFile.h>
#include <TROOT.h>
#include <TRandom3.h>
#include <TTree.h>

#include <cmath>
#include <deque>
#include <string>

// Collection is some particles of an event, with a branch for each of their properties.
struct Collection {
   static constexpr int kMost = 32;
   int n;
   int charge[kMost];
   float values[12][kMost];
   int properties;
   double meanCount, meanPt;

   Collection(TTree &tree, const std::string &name, int properties, double meanCount, double meanPt)
      : properties(properties), meanCount(meanCount), meanPt(meanPt)
   {
      const char *known[] = {"pt", "eta", "phi", "mass"};
      auto add = [&](const std::string &property, void *at, const char *type) {
         auto branch = name + "_" + property;
         tree.Branch(branch.c_str(), at, (branch + "[n" + name + "]/" + type).c_str());
      };
      tree.Branch(("n" + name).c_str(), &n);
      add("charge", charge, "I");
      for (int p = 0; p < properties; p++)
         add(p < 4 ? known[p] : "id" + std::to_string(p), values[p], "F");
   }

   void Draw(TRandom &random)
   {
      n = std::min<int>(random.Poisson(meanCount), kMost);
      for (int i = 0; i < n; i++) {
         charge[i] = random.Rndm() < 0.5 ? -1 : 1;
         values[0][i] = 15 + random.Exp(meanPt);
         values[1][i] = random.Gaus(0, 1.3);
         values[2][i] = random.Uniform(-M_PI, M_PI);
         for (int p = 3; p < properties; p++)
            values[p][i] = random.Exp(8);
      }
   }
};

int main(int, char **argv)
{
   ROOT::EnableImplicitMT(4); // compresses baskets side by side
   TFile file(argv[1], "RECREATE");
   TTree tree("Events", "");
   TRandom3 random(std::stoul(argv[3]));
   float met;
   tree.Branch("MET_pt", &met);
   std::deque<Collection> collections;
   collections.emplace_back(tree, "Muon", 10, 1.8, 25);
   collections.emplace_back(tree, "Jet", 12, 4.5, 35);
   collections.emplace_back(tree, "Electron", 12, 1.5, 20);
   for (long left = std::stol(argv[2]); left > 0; left--) {
      met = random.Exp(40);
      for (auto &collection : collections)
         collection.Draw(random);
      tree.Fill();
   }
   tree.Write();
}
